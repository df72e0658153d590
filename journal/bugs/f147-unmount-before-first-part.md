# F147: an unmount before the first part hid a successful backup

**Found by** a model-written review of the [fix of F109](f109-archive-on-unmounted-disk.md), and shown on real processes with a paused node and `umount -l`.

**Symptom.** `backup` exited with 0. Once the file system was mounted again, the backup was missing: all of it lay below the mount point.

**Cause.** The command checked only that its parts were together.

**Fix.** It opens the nearest existing directory of its output first, and checks before and after saving the manifest that the path still leads there. Then it reads the manifest back.
The first attempt passed its Go test and failed on real processes, because the command connected before it looked at its output. It now connects afterwards.
A marker object was rejected: each failed command would leave one, or remove the operator's empty directory with it.

**Cost.** A plain `umount` fails with `EBUSY` while a backup runs. A command that runs wholly during an unmount still writes to the directory that its path names, which looks like any new one.

**Test.** `TestBackupFailsIfItsFileSystemIsUnmountedBeforeTheFirstPart` in `internal/node`.
