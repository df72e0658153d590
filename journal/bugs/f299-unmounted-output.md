# F299: a backup or an archive that started during an unmount was hidden by the mount

**Found by** a model-written review. The fixes of [F109](f109-archive-on-unmounted-disk.md), [F147](f147-unmount-before-first-part.md) and [F148](f148-archiver-starts-before-mount.md)
cover a mount that changes while a command runs, and had left this case to a sentence in the docs.

**How it showed.** With a bind mount and real processes: after an unmount, `backup` exited with 0 and `archive` began a second archive. The next mount hid both.

**Cause.** An unmounted mount point looks like a new directory. Everything that could tell them apart was stored in the output, and so was unmounted with it.

**Fix.** Each command records the mount point of its output in `$XDG_STATE_HOME/quorate/output-mounts`. If a later output lies below a recorded path that is not a mount point,
`backup` fails before it writes, and `archive` waits with a warning, as it does when the unmount happens later. The error names the one file to delete if the mount is gone for good.

| Option | Against |
|---|---|
| A new location needs `--create`, or a marker | It breaks every script of 0.4.0, and a script that always passes the flag has the bug again |
| The cluster records the ID of each output | A mount belongs to a machine, which the cluster does not know. It needs a control command, and so a majority, for each backup |
| A local record of the output's ID | The docs tell operators to delete an archive and start another, or to delete all backups. That, and a replaced disk, would be refused |
| Compare device numbers | They can change at each mount, and a bind mount has its parent's |
| Read `/etc/fstab` | It omits systemd's mount units and mounts by hand |
| **A local record that the path was a mount point** | Chosen. Any mounted file system passes, so the only false refusal is that of a retired mount |

**What remains.** The first use of a mount point by a user has no record. Nor is there one if the state directory is not writable, which gets a warning, or lies on the same mount.
Another disk that is mounted at the same path is accepted, and its files are not hidden.

**Tests.** `mounts_test.go` in `internal/storage/objectstore`, `TestRestartedArchiverWaitsForItsMount` in `internal/storage/archive` and
`TestBackupBelowAnUnmountedMountPointContactsNoNode` in `internal/node/backup`. They replace the test for a mount point, which needs root. In the run with a real bind mount, nothing was written below it,
and the archive had no gap.
