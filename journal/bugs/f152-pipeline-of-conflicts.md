# F152: a long pipeline of conflicts got `UNKNOWN` for first attempts

**Found by** a model-written test of the clients.

**How it showed.** Of 50,000 pipelined writes with `IFABSENT` on existing keys, 1,250 got `UNKNOWN` in a healthy cluster, and the pipeline took 31.7 s.

**Cause.** The leader's table of attempts had 65,536 slots without keys, and counted conflicts too. A write that had waited unread collided with others, was deferred, and was too old for [a renewal](f25-held-attempt.md).

**Fix.** The table holds each request's hash, and only failures: a conflict is in the log. It keeps the last 65,536 to 131,072, and one bound for each user stands for the older ones. The same pipeline now took 3.6 s, and got only conflicts.

**Cost.** Up to about 20 MiB instead of 1.5, by estimate. A write can still get `UNKNOWN` if that many attempts have failed during its wait, and one of the forgotten ones was its own user's.

**Test.** `TestFailedAttemptsAffectOtherRequestsOnlyOfTheirUserAndOnceForgotten` in `internal/engine/txn`.
