# F1121: `undecided_count` was too low if the merging leader failed

**Found by** a model-written test on real processes, of [F907](f907-undecided-write-is-logged-before-its-name.md)'s fix.

**How it showed.** After `declare-lost`, the leader named and logged the undecided intents, and was killed before the orphans. 1,403 writes committed without meeting their floor, and the record said 1,000.

**Cause.** Beyond 1,000 positions, the fence kept the highest count of any job. A later job finds the orphans again, but not an intent that has a copy.

**Fix.** The fence keeps the highest count of each kind, and adds them. It needs cluster version 6 at the failover.

**Cost.** A number in the control state.

**Test.** `TestUndecidedCountAddsTheOrphansToTheIntentsOfAnEarlierLeader`.
