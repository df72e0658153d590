# F27: a merged write included one that the merge had skipped

**Found by** simulator seed 77080086, which failed `stale_read`.

**How it showed.** A read returned a counter of 0 at a version at which the surviving writes gave 1. The read was right and the history was wrong: the final state had the same value.

**Cause.** Three `ADD`s ran under `ANY 2`, `ASYNC` and `ANY 2`. The leader then returned as an older image. Its report covered the `ASYNC` grant, so the fence listed only the other one, and
the merge took the first and the third write from a replica's orphan log. The third had read the second after its commit, and so named no dependency. The counter included an acknowledged write that was not in the history.

**Fix.** It is the cause of F10, and has its fix: a restarted leader's `ASYNC` grant stays in the fence, so the merge takes all three. Logging every committed write that an entry has read
would let the merge skip the third, but that one was acknowledged too.

**Cost.** That of F10. It needs cluster version 4.

**Test.** `TestMergeKeepsTheCommittedWriteThatAnOrphanHasRead` in the simulator. The seed itself takes another course after any change of timing.
