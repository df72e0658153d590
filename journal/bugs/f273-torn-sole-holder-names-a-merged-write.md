# F273: the possible loss of a torn sole holder named writes that a merge then kept

**Found by** the simulator, in seed 90016220.

**How it showed.** On two data nodes, the leader's disk was slow, and the replica alone stored three writes under a weak rule. The replica was then replaced, so the leader got a log grant by itself, and restarted with a torn log.
The failover recorded a possible loss of the table from the fork on. The merge then took all three writes from the replica's files. A user who repeats what the record names would apply them twice.

**Cause.** That record assumed that no other node can hold entries above the fork. It left a fenced table to the lift only if the table's grant also rested on the torn append. But every fence can merge.

**Fix.** The failover records the loss only for unfenced tables. For the others it sets the fence's `HasPendingLoss`, so the lift records it after the last merged write, with the dropped writes as in [F228](f228-lost-write-before-a-merged-one.md) (`internal/metadata/sole_holder.go`).

**Cost.** The record of such a table appears at the lift. It needs cluster version 4: before `upgrade finalize` the failover must derive the same records as release 0.3.0, which has this bug.

**Tests.** `TestLossRecordOfATornSoleHolderOmitsAMergedWrite` scripts the case in the simulator.
`TestSeedInWhichATornSoleHolderPrecedesAMerge` runs the seed, which a change of the protocol can make miss it.

**Ended** with [cluster version 5](../cluster-version-5.md): no node derives the records of version 3.
