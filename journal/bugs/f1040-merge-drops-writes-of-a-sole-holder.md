# F1040: a merge dropped the writes of a node that had served alone, and no record named them

**Found by** a model-written review, during the fix of [F901](f901-resubmission-undoes-a-delete.md). It was shown on the merge alone, not on real processes.

**How it showed.** One of two data nodes meets a log grant alone, acknowledges writes and rolls back. The other is outside that grant, but has received some of them, and returns during the fence.
The merge copies only writes under a table grant. The lift took the end of that orphan log for the last surviving index, so the dropped writes lay below the record, and their receipts refuted nothing.

**Cause.** Only a pending loss told the merge that a dropped write may have been acknowledged.

**Fix.** So does `Fence.LogCheck`. The record begins at the first dropped write that no merged one follows, so the list has those. A second record names the earlier ones by their indexes, without a list.
One record from the fork on would have listed merged writes as lost.

**Cost.** Such entries can also have left the leader just before a plain crash. The record is then `possible`, although nothing is lost.

**Test.** `TestLiftNamesTheDroppedWritesOfASoleHolder`, and in the simulator that of [F1310](f1310-oracle-takes-a-dropped-write-for-an-unread-one.md).
