# F117: a replica with a hung disk kept a fence standing

**Found by** a model-written test of the fixes of [F9](f9-loss-despite-running-holder.md) and [F10](f10-replica-copies-deleted.md), on real processes. No release had it.

**How it showed.** A replica answered heartbeats but could not report. The fence awaited it after the `ASYNC` leader had restarted intact, and beyond `declare_lost_after`.

**Cause.** Every fence that could end in a loss or a loss check awaited each running node without a limit.

**Fix.** A fence that gives up nothing leaves such a node to the loss check, like one that is down. An expired fence awaits it only until its leader has held the fence for the tables' timeout,
so a change of leader still gives a slow disk that long. After `declare-lost` the wait has no limit, and `status` names the node.

**Cost.** A replica that needs more than a second to report a rolled-back leader's writes has them set aside and reported instead of merged, unless a gateway has proven the loss.

**Tests.** `TestHungDiskDelaysNoFenceThatNeedsNoOperator` (`internal/verify/sim/cases_holder_test.go`).
