# F647: a resent read shows a later state than the duplicate that follows it

Reduced, and still open. The bug was never released.

**Found by** simulator seed 910001813, one of 2,100.

**Cause.** A connection pipelines a `GET` and then a write without a condition. The leader logs that write's conflict on a unique index, and fails before either reply leaves.
The gateway resends both. The `GET` then shows a later state than the replayed `CONFLICT`, because the gateway took only a write with a condition for an observation.

**Fix.** A write whose `OUTCOME` is a conflict counts as an observation.

**Still open.** The gateway asks for the outcomes only if the calls share a key, or one has a condition, and a conflict that is still pending does not count. A complete fix treats every write to a table with a unique index as one with a condition.

**Tests.** `TestLoggedConflictOfAnUnconditionalWriteOvertakesAnEarlierRead`, and the expected failure `TestKnownBugF647OutcomeOfAnUnconditionalWriteIsNotQueried`.
