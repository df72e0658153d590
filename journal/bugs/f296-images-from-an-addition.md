# F296: two images from the addition of a fifth data node forked the cluster

**Found by** a model-written review of [F292](f292-early-images-fork-control-state.md), and shown on real processes.

**How it showed.** a1 and a2 returned as images from between `node add` and the fifth node's first start. a4 had missed the promotion, and the others were paused. The three served an outdated read and confirmed a `MAJORITY CLUSTER` write. Afterwards the cluster had no leader.

**Cause.** The rollback limit omits a member that is being added. The images therefore checked with a limit of 1 and trusted each other, although the cluster by then tolerated 2.
[F177](f177-unfinished-addition-blocks-restart.md) had named this as a cost of its fix, but the guarantees did not.

**Why the simulator missed it.** Its injector took as many images as the limit *at the time of the images*, and refused to restore more. It had the product's error built in.

**Fix.** The disk check counts the member that is being added (`GetCheckRollbackLimit`), and so does the injector. Failovers keep the lower limit, because they use the current state, in which the addition either has ended or promises nothing yet.

**Cost.** While an addition that raises the limit is unfinished, a restart of all nodes needs one more answer. Unlike in F177, it does not wait for the added node itself.

**Tests.** `TestImagesFromAnAdditionDistrustEachOther` in `internal/control`, `TestImagesFromAnAdditionAwaitTheOtherMembers` in the simulator, and the mutation `check_counts_added_member`.
