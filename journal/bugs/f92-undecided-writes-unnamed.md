# F92: nothing named the writes that commit without a decision

**Found by** a model-written test of the known bugs, on real processes.

**How it showed.** After `declare-lost`, a write committed that had never met its floor. After `recover`, one committed that had been `ABORTED`. Neither command said so.

**Cause.** The survivors cannot tell such a write from an acknowledged one, so [it must commit](../inherited-writes.md#what-remains-and-why). That has no fix. But the merge and the recovery know which writes they are.

**Change.** The leader records them in the fence as it merges them, and the loss record keeps the first 1,000 positions and the count. `declare-lost` waits up to 30 s for the lift, and prints them, as `losses` does.
It holds no keys, because every user can read `LOSSES`. `recover` prints each position with its tables and keys.

A leader that failed between logging such a write and the commit of that record left it unnamed, until [F907](f907-undecided-write-is-logged-before-its-name.md).

**Cost.** One control command for a merge that has such writes, from cluster version 4 on.

**Tests.** `TestDeclareLostNamesTheWriteThatCommitsWithoutADecision` (`tests/fence`) and `TestRecoveryNamesTheWritesThatItCommitsWithoutADecision` (`internal/node/backup`).

**The `ABORTED` case.** `declare-lost` cannot cause it, since a majority holds the abort record. `recover` can, if every survivor lacks that record. Three ways were examined, and none was built.

| Option | Why not |
|---|---|
| `recover` drops an undecided write | The survivor's files are the same if the write was acknowledged under `ALL CLUSTER`, which survives all other disks |
| Answer `ABORTED` only once every node that may hold the write has the record | The write aborts because a node does not answer, and that node may hold it. Nearly every abort would be `UNKNOWN` |
| The same, for the nodes that have confirmed it | A node can hold a write whose confirmation was lost, so the reply would still be false |

**What remains** is a limit of the fault model: the commit itself. Dropping such a write would lose acknowledged ones. The tests are `TestFaultModelDeclareLostCommitsAWriteBelowItsFloor` in the simulator, and `TestFaultModelRecoveryCommitsAWriteWhoseAbortIsLost` in `internal/node/backup`.
