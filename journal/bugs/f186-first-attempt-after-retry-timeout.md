# F186: the guide promised that not even a first attempt follows `RetryTimeout`

**Found by** a model-written test of the fix of [F165](f165-write-after-retry-timeout.md).

**How it showed.** With a `RetryTimeout` of 1 s, `POSITION` succeeded after 3 s, and the write was then sent for the first time. Its receipt was right.

**Cause.** The option limits repetitions, as its Go comment says. The guide said "no attempt".

**Fix.** The guide now agrees with the comment. The code stays: a program that sets a tiny `RetryTimeout` to get exactly one attempt could otherwise never write. The context bounds a whole call. **Cost.** None.

**Test.** `TestFirstAttemptFollowsAPositionThatOutlastsRetryTimeout` in `client`.
