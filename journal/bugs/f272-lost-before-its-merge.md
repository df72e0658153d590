# F272: `AWAIT` and `AFTER` answered `LOST` for a write that a merge then committed

**Found by** simulator seeds 90019258 and 90034124 at 8182a0ff. It is a regression of [F227](f227-dropped-write-below-the-fork.md), and was not shown on real processes.

**How it showed.** A failover left a fence and a `possible` loss. An `ALL ORIGIN_GROUP` write with a receipt waited for the fence's merge, between writes that the record named. A read `AFTER` it got `LOST`, and the merge committed it later.

**Cause.** The store shows a write that waits for a merge as skipped, like a dropped one. A skipped write within the span of a loss record got `LOST` before the check for a fence of its epoch. `OUTCOME` had the right order.

**Fix.** Such a position is in doubt until the fence lifts, as it is without a loss record.

**Cost.** A dropped write of that epoch gets `UNKNOWN` instead of `LOST` while the fence stands.

**Test.** `TestWriteBetweenDroppedOnesIsInDoubtUntilItsFenceLifts` in `internal/engine/txn`. Both seeds pass.
