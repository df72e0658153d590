# F884: a diverged read replica sets its files aside as it becomes a voter

The cluster stopped. No check of safety had failed when the run ended, but the checks of its whole history did not run.

**Found by** simulator seed 1010268758, with two data nodes and a witness. It also fails before the fix of [F780](f780-added-node-counts-while-it-lags.md).

**Cause.** A read replica is being promoted when a failover records a possible loss. At 2.036 s a1's disk is wiped, which three voters tolerate. At 2.047 s the read replica finds that its history has diverged, and sets its files aside, with its control records.
At 2.050 s its promotion to a voter commits. Two of four voters then lack their disks, so the control group has no majority, and by [the assumptions](../../docs/guide/guarantees.md#assumptions) the cluster needs `quorate recover`.
But only one disk has failed; the other loss is the product's own repair.

**Fix.** Since [F1130](f1130-read-replica-publishes-a-lost-write.md), a read replica of two data nodes gets no frame that a rollback can destroy unnoticed, so it does not diverge in this way.

**What remains.** A node that diverges for another reason still sets its control records aside. No execution is known in which that stops a cluster. Not tried: a diverged node could keep its control records, and set only its log and store aside.

**Test.** `TestSeedInWhichAReadReplicaIsPromotedAfterARollback`.
