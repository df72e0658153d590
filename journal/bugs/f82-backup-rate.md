# F82: `backup --rate` was exceeded with large values

**Found by** a model-written test of backups.

**Symptom.** `--rate 4MB` ran at 14 MB/s with values of 1 MiB.

**Cause.** The command counted each page as 256 KiB, but a page ends only after a whole row.

**Fix.** The node reports the bytes that it read for each page, and the command waits for those. The page's length is not enough: an increment omits unchanged values, which the node still reads.
With a node of 0.3.0, the command counts the length, and at least 256 KiB.

**Cost.** Such backups now take as long as the rate says.

**Tests.** `TestBackupRateCountsLargeValues` in `internal/node`.
