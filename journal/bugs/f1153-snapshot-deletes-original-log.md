# F1153: a snapshot of a data disk still deleted the original's log

**Found by** a model-written test of the fix of [F900](f900-copy-changes-original-log.md), with copies of an ext4 image.

**How it showed.** `recover --in-place` on the snapshot, or its start without `--log-dir`, emptied the original's log directory. The original then could neither start nor be recovered.

**Cause.** A snapshot has the owner's inodes, so only the original's link shows that it is a copy. It rightly copied the log, and renamed its own link to `log.old`. Before the deletion it then looked for `log.old` in the original, found none, and took itself for the owner.
No test had a copy with the recorded inode.

**Fix.** The original's `current/log` counts under every name of the snapshot's link. The original is also found after a rename within its parent directory, such as the manual's `mv b1 b1.old`, by the recorded inode.

**What remains.** A snapshot passes for the owner if the original is elsewhere, or not mounted. It then looks the same as the original at another mount point.
The device number would separate most of those cases, but it changes when a survivor's disk moves to the machine of the recovery. Each such survivor would copy its log, and then refuse its own `--log-dir`.

**Tests.** `TestSnapshotLeavesTheOriginalLogUnchanged`, `TestOriginalIsFoundAfterARenameInItsParent` and `TestKnownBugSnapshotTakesTheLogOfAMovedOriginal` in `internal/node/datadir`.
