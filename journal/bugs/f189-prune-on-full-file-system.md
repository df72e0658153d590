# F189: `backup prune` freed nothing on a full file system

**Found by** a model-written test of the fix of [F106](f106-prune-deletes-base-of-new-increment.md), of which it is a regression.

**How it showed.** Backups used every inode of a tmpfs. Each `prune` failed with `no space left on device`.

**Cause.** `prune` creates a marker in each obsolete backup before it deletes anything.

**Fix.** After `ENOSPC` or `EDQUOT` it starts again, and renames each obsolete backup's `SHA256SUMS` to its marker, which needs no inode or data block. Readers accept the file under that name, so a killed `prune` still damages nothing.

| Rejected option | Against |
|---|---|
| Deleting without markers when the file system is full | F106 returns as soon as anything frees space |
| A hard link as the marker | tmpfs counts each link as an inode |
| Renaming always | S3 has no atomic rename, and 0.3.0 does not read the new name |

**Cost.** If that `prune` is killed and the backup is then kept, it is no base, and 0.3.0 calls it damaged, until the file has its name back.
Only tmpfs was tried. A bucket's quota is not recognized.

**Test.** `TestPruneFreesAFullFileSystem` in `internal/node`.
