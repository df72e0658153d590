# F238: a failover that lost the copies of a merge left no record of the merged writes

**Found by** a model-written search for further gaps like [F227](f227-dropped-write-below-the-fork.md). Reproduced in the simulator.

**How it showed.** An `ASYNC` write of epoch 1 was merged in epoch 2, on two of three data nodes, and the fence lifted. One of them was wiped, and the other returned as a recent image. No record named epoch 1.

**Cause.** A merged write keeps its position, but survives only through its copy. The pending loss named the epoch of the copy, and the lift had removed every trace of the fence.

| Option | Assessment |
|---|---|
| Raise the fence again | It would await nodes that have deleted their orphan logs, and cannot tell that from a rollback |
| Lift only once disk stamps cover the copies | The leader knows only how far its own stamp has spread |
| **Keep the merge in the control state until a later epoch has started** | Chosen (`internal/metadata/liftedmerge.go`) |

**Fix.** A failover whose history lacks the last copy adds a `possible` record from the fence's fork on. That copy was safe, so a crash alone never causes one. If the fork lies among the copies, the record also includes those that survive; `AWAIT` confirms them.

**Cost.** One element in the control state for each merge that has logged a write, until the next epoch. It needs cluster version 4.

**Test.** `TestLossOfAMergedCopyLeavesALossRecord`.
