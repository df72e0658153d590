# F909: after `recover --in-place`, nodes discarded catalog changes

**Found by** a model-written test.

**How it showed.** A cluster with 20 catalog changes and a trimmed log was recovered in place. While its archiver was stopped, an administrator was dropped, and a table was created, filled and dropped.
A restore to that table's last write lacked the table, and had the administrator.

**Cause.** The new cluster began its catalog sequence at 1, but its log began with the old, higher one. A node expires each catalog below the sequence of its first frame, so it deleted every new one within a second.

**Fix.** A recovered or restored cluster continues the sequence, above both the old control state and the last frame. A node also expires nothing while its log begins with frames of the former cluster,
which repairs a cluster that 0.5.0 has recovered. [The other fields](../recovered-state.md) were reviewed with it.

**Tests.** `TestCatalogSequenceDoesNotFallAlongARecoveredLog` in `internal/node/backup`, and `TestFramesOfTheClusterBeforeARecoveryExpireNoCatalog` in `internal/storage/archive`.
