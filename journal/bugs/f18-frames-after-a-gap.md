# F18: damage to a replicated record gave up the intact writes after it

**Found by** a model-written test of the known bugs, on real processes.

**How it showed.** Two bytes were wrong in a record that the other nodes held. The five `ASYNC` writes after it stayed in `rejected-*`, and were reported as lost.

**Cause.** A repair kept the frames after a gap only if the node itself knew the gap to be committed. A damaged orphan log likewise kept only its prefix.

**Fix.** Every intact run joins the orphan logs. The merge already handles gaps: it passes one below the fork, asks the other holders, and otherwise ends before it. `recover` reads the log before such a gap
and the orphans after it.

The oracle now fails a loss whose first write is intact in a reporter's set-aside files, and the simulator also damages the middle of an orphan log. Seed 31010402 then showed a second form: the gap lay among
orphans that an earlier leader had merged. The job now continues after the last merged one, and reads from the store which of the earlier ones took effect.

**Not changed.** A damaged log does not prove that it is the node's latest, so the fence still needs `declare-lost`, and leaves a loss record above the last merged write.

**Cost.** The repair copies those frames once. No format changes.

**Tests.** `TestRepairKeepsTheFramesAfterEachGapAsOrphans` (`internal/storage/wal`), `TestWritesAfterADamagedReplicatedFrameAreMerged` (`internal/verify/sim`) and
`TestGapAmongTheOrphansOfAnEarlierMergeIsPassed` (`internal/engine/merge`).
