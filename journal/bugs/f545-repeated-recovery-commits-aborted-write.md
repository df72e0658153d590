# F545: a repeated recovery in place committed an aborted write

**Found by** interrupting every test's recovery at each read of a log, before any release.

**Cause.** The second run took the frames that the first had appended for a later epoch of the old cluster. So the log no longer ended at a known failover, and a suspended write that this failover had aborted was committed.
The token also named the end of those frames, so a survivor that was ahead by as many entries could join. After two interruptions, the history lacked the first run's epoch.

A run after a complete one had the same token, and named the unstarted cluster as the replaced one. Old voters were then not refused.

**Fix.** The mark records the position and the merge epoch, and a later run continues both. A cluster that has had no leader stands for the one that it replaced. The holder changes its cluster last.

**Tests.** `requireSameInPlace`, which every test of a recovery calls, and `TestRepeatedRecoveryInPlaceContinuesTheSameOldLog`.
