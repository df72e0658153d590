# F100: the advice for an expired cursor lost changes

**Found by** a model-written test of the clients, which did what the error said: "reload the tables and resume from 0:0". A replica was rebuilt meanwhile, and the
copy missed a change for good.

**Cause.** `0:0` is the oldest entry of whichever node answers, so it never fails.

**Fix.** The errors advise to take a position with `$` before the reload, and the guide says what `0:0` depends on.

**Cost.** None.

**Test.** `TestSearchAdvisesAReloadOnlyIfEveryMemberLacksTheCursor` in `internal/frontend/feed/cursor` checks the advice.
