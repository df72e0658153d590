# F951: `export --input` ignored the memory limit

**Found by** a model-written test.

**How it showed.** In a control group of 512 MiB, an export from a backup or an archive exceeded the limit with which the node served the same 1.5 million rows.

**Cause.** Its temporary store had the default caches and buffers, whatever the machine.

**Fix.** It takes the sizes that a node would derive from the same limit, as `restore` does. The peaks were then 411 MiB from the backup and 354 MiB from the archive.

**Test.** `TestExportFromABackupOpensItsStoreWithTheGivenOptions` in `internal/node`.
