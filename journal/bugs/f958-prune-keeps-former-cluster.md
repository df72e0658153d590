# F958, second part: `prune` kept a former cluster's last backup forever

**Found by** a model-written test.

**How it showed.** After a restore, the old cluster's last backup stayed however far it was outside `--keep`, with rows that had been deleted since.

**Cause.** `prune` kept one anchor for each cluster ID, and a restore draws a new ID.

**Fix.** Anchors [follow histories](../archive-owner.md#anchors). A backup goes once a cluster that continues it has two backups before the span to keep, unless `--archive` names its own archive.

**What remains.** The last backup of a history that nothing continues stays, such as one that followed the point of a restore. It looks the same as the last backup of a cluster that still runs, and `prune` lists it as kept.
So does the last backup before a restore to entirely other addresses ([F1152](f1152-prune-deletes-backup-of-running-cluster.md)), and that of a former cluster that a release before 0.4.0 formed, if it never skipped epochs: its positions do not prove a common origin.

**Test.** `TestEachHistoryKeepsAnAnchor` in `internal/node/backup`.
