# F1220: a snapshot at the original's mount point takes its log

**Found by** a model-written test of the fix of [F1153](f1153-snapshot-deletes-original-log.md), with copies of an ext4 image.

**How it shows.** The data disk is unmounted, and its snapshot is mounted in its place. A start without `--log-dir` moves the separate log into the snapshot. The original then exits, because its log does not exist, and deleting the snapshot deletes the only copy.

**Cause.** The snapshot has the owner's path and inodes. It equals the owner's disk after a rollback, which must keep its log.

**Status.** Open; no fix was tried. No record can separate the two, so a fix would have to keep the old log after every move. Mount a snapshot elsewhere.

**Also open.** A snapshot whose original is not mounted exits if its `--log-dir` has a copy of the log, because it may be the owner, whose log is present. Nothing is changed.

**Test.** `TestKnownBugSnapshotAtTheOriginalMountPointTakesItsLog` in `internal/node/datadir`.
