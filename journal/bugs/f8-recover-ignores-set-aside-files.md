# F8: `recover` ignored set-aside files

**Found by** a model-written test of the known limits.

**Symptom.** One of two data nodes was lost, and one bit flipped in the other's store. That node set its store and its trimmed log aside. `recover` exited with 0 and created a cluster of 0 rows,
without a word about the files that held every write.

**Cause.** A survivor was only its `current` directory.

**Fix.** `recover` inspects each `rejected-*` directory: the intact runs of its log, its orphan logs and, for a store, the disk stamp. If one reaches beyond the recovery, within the history or behind a fence,
the command fails and names the directory and the position. An operator who accepts the loss moves the directory away.

Using a damaged store, or a log that does not continue the store, was rejected: the result would have holes that no position describes. [F116](f116-recover-and-damaged-set-aside-log.md) uses a log that does.

**Cost.** `recover` reads the set-aside logs once. In the case above it creates no cluster: the remedy is a backup with an archive.

**Test.** `TestRecoveryRefusesToOmitSetAsideWrites` in `internal/node/backup`.
