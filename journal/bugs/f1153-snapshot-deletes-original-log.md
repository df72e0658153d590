# F1153: a snapshot of a data disk still deleted the original's log

**Found by** a model-written test of the fix of [F900](f900-copy-changes-original-log.md), with copies of an ext4 image.

**How it showed.** `recover --in-place` on the snapshot, or its start without `--log-dir`, emptied the original's log directory. The original then could neither start nor be recovered.

**Cause.** A snapshot has the owner's inodes, so only the original's link shows that it is a copy. It rightly copied the log, and renamed its own link to `log.old`. Before the deletion it then looked for `log.old` in the original, found none, and took itself for the owner.
No test had a copy with the recorded inode.

**Fix.** The original's `current/log` counts under every name of the snapshot's link. The original is also found after a rename within its parent directory, such as the manual's `mv b1 b1.old`, by the recorded inode.

That left a snapshot whose original is elsewhere, or not mounted, which looks the same as the original at another mount point. A recorded device number was rejected: it changes between mounts, and a survivor would then refuse its own `--log-dir`.
Now [neither of the two may delete the log](../log-owner.md#snapshots), and either may adopt it with `--log-dir`.

**Tests.** `TestSnapshotLeavesTheOriginalLogUnchanged`, `TestOriginalIsFoundAfterARenameInItsParent`, `TestSnapshotLeavesTheLogOfAnAbsentOriginalUnchanged` and `TestDataDirectoryAtAnotherMountPointAdoptsItsLog` in `internal/node/datadir`.
