# F923: a copy of a cluster corrupted the original's archive, and `prune` deleted its only backup

**Found by** a model-written test.

**How it showed.** A copy of the data directories ran beside the original, with the original's output locations.

- If the copy's archiver started first, the archive continued with the copy's rows. The original's archiver only warned, and `verify` said "intact".
- If it started later and had over 16 catalogs to store, it stored them although its log was refused. The original's table `invoices0` then exported as `test0`.
- `prune` kept the copy's newer backup, and deleted the original's.

**Cause.** Archives and `prune` compared only cluster IDs, which a copy keeps. The node checked the history only when it sent frames, and an archiver trusted any stored catalog with the right version.

**Fix.** See [the owner of an archive](../archive-owner.md). An archive records the addresses of its cluster. The node checks the history before it sends catalogs, an archiver compares a stored catalog with its own,
and each mismatch ends it with an error. `restore`, `verify` and `prune` compare a backup's history with the archive's. `prune` keeps an anchor for each history.

**Cost.** After all data nodes have moved, the operator deletes the archive's `owner` once. An encrypted backup shows its epochs and their first indexes.

**Tests.** `owner_test.go` in `internal/storage/archive`, `TestEachHistoryKeepsAnAnchor` in `internal/node/backup`, and `TestCopyDamagesNeitherTheArchiveNorTheBackupsOfTheOriginal` in `internal/node`.
