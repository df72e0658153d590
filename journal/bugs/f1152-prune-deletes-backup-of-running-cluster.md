# F1152: `prune` deleted the only backup of a running cluster

**Found by** a model-written review of the fixes of [F923](f923-copy-shares-output-locations.md) and [F958](f958-prune-keeps-former-cluster.md). It was then shown on real processes.

**How it showed.** A staging cluster was restored from the original's only backup, and took its own in the same directory. Once two of those were older than `--keep`, `prune` deleted the original's. Release 0.5.0 kept it.
With a copy of the data directories, one backup was enough, in both releases.

**Cause.** A history that continues a backup does not show that the backup's cluster has ended.

**Fix.** A manifest has `node_hashes`, as an archive has its [owner](../archive-owner.md). A backup supersedes another only if they share a hash: two clusters cannot run at one address.
For a backup of 0.5.0, the same cluster ID is enough, and a restored cluster is compared with its replicated addresses.

**Cost.** The last backup before a move of all data nodes, or before a restore to entirely other addresses, stays until the operator deletes it. So does a former cluster's last encrypted backup of 0.5.0.
Such a backup looks the same as that of a running original, and keeping it can be undone.

**Test.** `TestClusterAtOtherAddressesSupersedesNoBackup` in `internal/node/backup`.
