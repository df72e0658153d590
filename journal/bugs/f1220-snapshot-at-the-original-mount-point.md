# F1220: a snapshot at the original's mount point took its log

**Found by** a model-written test of the fix of [F1153](f1153-snapshot-deletes-original-log.md), with copies of an ext4 image.

**How it showed.** The data disk was unmounted, and its snapshot was mounted in its place. A start without `--log-dir`, or with another one, moved the separate log. The original then exited, because its log did not exist, and deleting the snapshot deleted the only copy.
`recover --in-place` on the snapshot appended to the original's log, and the snapshot could delete the original's set-aside logs.

**Cause.** The snapshot has the owner's path and inodes, and the owner could change and delete whatever its links led to.

| Option | Verdict |
|---|---|
| Keep a log that is ahead of the data directory | Not enough. A snapshot of a stopped node has the original's position |
| Record the device number or the mount's ID | Rejected. The snapshot can get the same device, and a service gets new mounts at each start |
| Rename the old log after a move | Rejected. The original would exit until its operator had found the log |
| **Change a log directory only in a start that is given it** | Chosen. It needs no evidence of ownership |

**Fix.** A move out of a log directory and `recover --in-place` always copy the log, and leave the old one unchanged. The node keeps a link to it, and names it in a warning at each start.
If it is given that directory again, it renames the old log to `former-log-ID`. A set-aside log is deleted only in the log directory in use.
The copy has no origin file, so the data directory's first records whether the two disks were of different generations.

**Cost.** The operator deletes the old log after a move. `recover --in-place` needs room for the log on the data disk, and copies it twice by the next start.
An image of the data disk from before a move pairs with the old log if it is given the old directory, and then counts as an old image of the whole node.

**What remains.** A snapshot that is given the original's own `--log-dir` while the original is not mounted is that node after a rollback of its data disk, and continues the log.
A snapshot whose `--log-dir` has a copy of the log exits, because it may be the owner, whose log is present. Nothing is changed.

**Tests.** `TestSnapshotAtTheOriginalMountPointLeavesItsLogUnchanged`, `TestReturnToALogDirectoryKeepsTheFormerLogUnderAnotherName` and `TestMoveKeepsWhatOnlyTheOriginOfTheLogShows` in `internal/node/datadir`.
On real processes with ext4 images, the original now serves all 500 rows after each of the three uses of its snapshot; before, it exited after each.
