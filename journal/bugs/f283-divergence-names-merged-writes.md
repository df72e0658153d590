# F283: the loss record of a diverged node named writes that a merge had kept

**Found by** a model-written review after [F273](f273-torn-sole-holder-names-a-merged-write.md), and shown in the simulator. It was not tried on real processes.

**How it shows.** Of five data nodes, two are down. The other three store a `MAJORITY CLUSTER` write and then an `ASYNC` one. One returns as an image and two start without their disks, which is more than five nodes tolerate.
The first disk returns, and the merge keeps the `ASYNC` write. `LOSSES` then omits it. The second disk returns with a commit index above the fork, so its node has diverged.
Its record names every table from the fork on, and so the merged write too. A user who repeats what the record names would apply that write twice. `AWAIT` still confirms it.

**Cause.** `recordDivergence` (`internal/metadata/divergence.go`) knows only the fork. It ignores fences and merges.

**Why it stayed open in 0.4.0.** The remedy of F273, a record after the last merged write, would hide the lost majority write that precedes it, as in [F228](f228-lost-write-before-a-merged-one.md).
An exact record needs the writes that the merge has dropped. The merge lists them only if the fence has `HasPendingLoss`, the lift deletes the orphan logs, and a node can diverge at any later time.
So the control state would have to keep that list for every merge, which changes its format.

**Fix.** That argument looked only at the control state. Every store has a marker for each merged write, and `LOSSES` now removes those from the record: see [exact loss records](../exact-loss-records.md).
While the epoch's fence still stands, the record omits the fenced tables, whose writes are `in_doubt`.

**Tests.** `TestLossRecordOfADivergedNodeOmitsAMergedWrite` in the simulator, and `internal/frontend/losses_test.go`.
