# F228: a possible loss omitted a majority write that preceded a merged one

**Found by** a model-written review of the fix for [F91](f91-every-holder-fails.md), whose journal named the gap. Reproduced in the simulator.

**How it showed.** Two of three data nodes acknowledged a majority write, and the leader then an `ASYNC` write to the same table. The replica returned as a recent image, and the leader first without its disk.
When that disk returned, the merge kept the second write and dropped the first. The record began after both.

**Cause.** A merge takes only the writes under a table grant, because every other acknowledged write is below the fork. With a pending loss that does not hold, yet the record began after the last merged write.

| Option | Assessment |
|---|---|
| Merge that write too | It may never have met its floor, and its other tables have been served without it |
| End the merge before it | Loses an acknowledged weak write after a mere crash |
| Begin the record at the fork | It would name the merged writes |
| **Name the dropped writes in a record with runs** | Chosen (`internal/engine/merge/dropped.go`) |

**Cost.** Only a fence with a pending loss does more: one lookup in the store for each orphan up to the last merged one. It needs cluster version 4.

**Tests.** `TestPendingLossNamesAMajorityWriteBeforeAMergedOne`, `TestLiftNamesTheDroppedWritesOfAPendingLoss`, and for `recover`, `TestRecoveryReportsThePendingLossOfAFence`.
