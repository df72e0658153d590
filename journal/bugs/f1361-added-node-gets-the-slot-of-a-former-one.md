# F1361: an added node could count as a former data node of a fence

**Found by** a model-written review of the fix of [F1340](f1340-merge-below-floor-after-additions.md). It was not shown on real processes, and no release has it.

**Cause.** A fence records the data nodes of its epoch by slot. One that none of its grants names can be removed meanwhile, and once the slots have wrapped around,
an added node could get its slot. That node would count toward the half that must store an orphan, which could then commit below its floor.

**Fix.** An addition skips those slots, like the ones that a fence's grants name. Only a fence of cluster version 6 has them, so earlier commands keep their effect.

**Test.** `TestAddedMemberGetsNoSlotOfAFencedTopology`.
