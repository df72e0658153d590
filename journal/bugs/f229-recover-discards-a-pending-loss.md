# F229: `recover` discarded a pending loss

**Found by** a model-written review, while adding the missing test of how `recover` treats the fix for [F91](f91-every-holder-fails.md). Reproduced in a unit test.

**How it showed.** The survivors' control state had a `PendingLoss`, and a log that reached the next epoch. The new cluster had no record of the epoch before.

**Cause.** `recover` handled only a fence's `HasPendingLoss`, which is set once the earlier grants are closed. It also trusted that failover's fork, and so aborted the writes that lacked a decision there.

**Fix.** It turns the pending losses into records as the closing of the grants does. If its log ends at such a fork, it commits and names the undecided writes, as it does without a known failover.

**Cost.** None for a running cluster.

**Tests.** `TestRecoveryReportsThePendingLossOfAFence` and `TestRecoveryKeepsOrReportsAWriteBelowAPendingLoss`.
