# F883: the simulated operator does not declare a disk lost after a gap in the orphan logs

**Open.** It is an error of the simulator, and not of the product.

**Found by** simulator seed 1010248139, with nine data nodes and a witness, as a fence that stayed for 40 s.

**Cause.** b1's disk was destroyed, and every orphan log lacks an index. So b1 may have held the missing writes, and the leader awaits it and names it in its status.
`declareDestroyedDisksLost` does not count that case among the operator's duties. `declare-lost b1` lifted the fence.

**Tried.** With the event `orphan_gap_found` as a further reason to declare destroyed disks, the seed passes every check. That gives the operator more to do in other seeds too, so it awaits a review and a run of many seeds.

**Test.** `TestKnownBugF883OperatorIgnoresAFenceThatAwaitsADiskAfterAGap`. The seed no longer reaches a gap.
