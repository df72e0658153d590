# F646: a gateway panicked when a congested session's read was deferred

**Found by** simulator seed 910000533, one of 600. The bug was never released.

**Cause.** A deferred read makes the gateway drain its session's queue. If that queue was held back for a congested client, it then returned empty to the users' turns, which take the user from the first call.

**Fix.** The congested queues return before the drain.

**Test.** `TestCongestedSessionIsDrained`.
