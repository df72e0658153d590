# F883: the simulated operator did not declare a disk lost after a gap in the orphan logs

Fixed. It was an error of the simulator, and not of the product.

**Found by** simulator seed 1010248139, with nine data nodes and a witness, as a fence that stayed for 40 s.

**Cause.** b1's disk was destroyed, and every orphan log lacks an index. So b1 may have held the missing writes, and the leader awaits it and names it in its status.
`declareDestroyedDisksLost` did not count that case among the operator's duties. `declare-lost b1` lifted the fence.

**Fix.** Once a merge has found a gap, the operator also declares the destroyed disks that the leader's status names. A first attempt distrusted every report after a gap, which would also declare disks that nothing awaits.

**Test.** `TestOperatorDeclaresTheDestroyedDiskThatAGapAwaits`. The seed no longer reaches a gap.
