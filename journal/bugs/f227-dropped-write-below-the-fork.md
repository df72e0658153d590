# F227: a possible loss omitted an acknowledged write below the fork

**Found by** a model-written review of the fix for [F91](f91-every-holder-fails.md), whose journal named the gap. Reproduced in the simulator and on real processes.

**How it showed.** On three data nodes and a witness, an `ALL CLUSTER` write at index 17 was suspended, and then acknowledged. Its copy reached two nodes, of which one was wiped and the other returned as a recent image.
The write was gone, `AWAIT` answered `ABORTED`, and the only record began above index 24. The same happened to a write whose commit decision was on those two disks.

**Cause.** A write commits at a later index than its own: that of its decision, or of its copy. A failover drops such a write if the later entry is above the fork, but the record began at the fork.

| Option | Assessment |
|---|---|
| Commit those writes | A disk that dies in a power loss would then commit writes below their floor |
| Begin the record before the first of them | It would name the surviving writes in between, which a user might repeat |
| Name every skipped entry of the epoch, from the store | Includes each timeout since the epoch began, and the runs are joined beyond 10,000 |
| Add them when the earlier grants are closed | A second leader inherits the frame that dropped them, and no longer knows them |
| **The leader adds them to the pending loss before its first frame** | Chosen (`internal/engine/dropped_writes.go`) |

**Fix.** They get a second `possible` record, with the runs that a restore uses for suspended writes. `AWAIT` answers `LOST` for them. A write that waits for a merge instead is named at the lift, if the merge drops it ([F228](f228-lost-write-before-a-merged-one.md)).

**Cost.** One more control command before the epoch starts, and one read of the unapplied log, only after a failover that leaves a pending loss. It needs cluster version 4.

**Tests.** `TestPendingLossNamesADroppedWriteBelowTheFork`. On real processes the write had no record in the one run before, and had one in the one run after. With both disks kept it survived, without a record.
