# F215: before `upgrade finalize`, a default read showed a write below its floor

**Found by** a model-written test of the fix for [F23](f23-undecided-write-beside-replaced-disk.md), on real processes.

**How it showed.** A group of one node never stored an `ALL ORIGIN_GROUP` write that another node held. Both crashed, and the former had a torn last record. The fence lifted and the write was readable, although that node still lacked it.

**Cause.** The relay of the orphan log needs cluster version 4. Its commit removed the earlier wait, and the exception in the guarantees, for every version.

**Fix.** Before version 4 the lift again waits until that node has stored the merged write (`findAwaitedSoleHolders`). The relay cannot be used there, because a node of 0.3.0 does not store it.

**What remains** before `upgrade finalize`. The write is merged before the wait, so an `in_doubt` read shows it.
The guarantees state the exception again. The oracle keeps its excuse for runs that start on the previous release.

**Cost.** The table stays fenced until that node has caught up, or is declared lost.

**Tests.** `TestLiftAwaitsTheCopyOnATornSoleHolder`, and an expected failure of the rest. On real processes the bug showed in 5 of 8 runs before, and in none of 4 after.

**Ended** with [cluster version 5](../cluster-version-5.md). `findAwaitedSoleHolders` and the oracle's excuse are deleted. `TestOrphanIsMergedOnlyAfterItsTornSoleHolderHasStoredIt` replaces both tests.
