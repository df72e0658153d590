# F279: `restore` and `recover` dropped an open loss check

**Found by** a model-written review of the recovered state.

**How it showed.** A router acknowledged `ASYNC` writes, and was killed together with the leader. The leader restarted, and the fence lifted with a loss check that awaited the router.
After 10 minutes that cluster would have recorded a possible loss. A cluster restored from a backup of that interval never had an entry for the epoch, so a write that a rollback had taken would be missing from `LOSSES`.

**Cause.** The new cluster's state kept only the loss records. `recover` also took the pending losses of a failover, and `restore` did not.

**Fix.** No node or gateway of the old cluster reports to the new one. So both commands record each open check and each pending loss as a possible loss, without a list of writes (`internal/node/backup/pendinglosses.go`).
With an archive they come from its latest catalog, like the loss records. A check that follows clean stops and awaits only gateways leaves no record, as in the old cluster.

**Cost.** The new cluster can have a `possible` entry that the old one would have ruled out with a later report.

**Tests.** `TestNewClusterRecordsTheLossesThatTheOldOneLeftPending` and `TestRecoveryOmitsAMergedWriteFromTheRecordOfALossCheck`.
