# F64: a failed condition ignored its timeout

**Found by** model-written tests of the core, and of the leads.

**How it showed.** A write with `ABORT ON (timeout=200ms)` whose condition failed on a waiting write got no reply for 15 s, the other write's timeout. And while one client resent a
conflicted request every 5 ms, another write under that ID got no reply for as long as that went on.

**Cause.** A failed condition waits like a read, which has no timer. Each replay of a conflict counted as an attempt that a [delayed one](../delayed-attempts.md) might contradict, so the leader deferred the other write again and again.

**Fix.** A failed condition that waits for a write is `REFUSED` at its own scope's timeout. `ABORTED` would be wrong if an earlier attempt's abort record is not safe yet.
The replay of a final outcome no longer counts as an attempt.

**Cost.** None that was measured. The conflict may still become the request's outcome, and a resend then gets it.

**Tests.** `TestFailedConditionOnAWaitingWriteKeepsItsOwnTimeout` and `TestReplaysOfAConflictDelayNoOtherWriteUnderItsID` in the simulator.
