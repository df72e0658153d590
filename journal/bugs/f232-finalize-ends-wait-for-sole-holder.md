# F232: `upgrade finalize` ended the wait for a torn sole holder

**Found by** a model-written test of the fix for [F215](f215-floor-before-finalize.md), on real processes.

**How it showed.** A fence awaited a group's only node, which lacked a merged `ALL ORIGIN_GROUP` write. `upgrade finalize` lifted it, and a default read showed the write below its floor.

**Cause.** The wait applied only before cluster version 4, in which the node stores the orphan before the merge. But the running job had merged it under version 3, without that copy.

**Fix.** In version 4 the lift awaits a restarted sole holder unless the job itself could copy orphans to it. A later job, also a successor's, copies the orphan log although it is merged already.

**Cost.** None beyond that of F215.

**Tests.** `TestFinalizeDoesNotEndTheWaitForATornSoleHolder`, and `TestSuccessorAfterFinalizeAwaitsATornSoleHolder`, which passed before too.
