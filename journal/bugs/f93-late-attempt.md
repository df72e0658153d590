# F93: `ABORTED` said "never will"

**Found by** a model-written test of the known issues.

**How it showed.** An attempt that a proxy or a library holds can commit after its resend was `REFUSED` or `ABORTED`, although the table of errors said that an aborted write never will.

**Cause.** A retry under the same ID is a documented service, and [no implementation can tell the two apart](../delayed-attempts.md).

**Fix.** None is known for the behaviour. [F25](f25-held-attempt.md) excludes the attempts that had reached a node or a router when the resend failed. Its arrival times cannot go further: a late attempt has the arrival of a retry. The table now says what holds: no attempt has taken effect so far, and `CANCEL` makes that final.

**Test.** `TestCancelExcludesAnAttemptWhereverItIsHeld` in the simulator.

**Still open.** The late attempt, and the reuse of an ID whose write is missing behind a fence: no running node knows that ID, so only refusing every client's ID on every table would exclude it. That was not built.
The expected failures are `TestKnownBugF93…` in the simulator.
