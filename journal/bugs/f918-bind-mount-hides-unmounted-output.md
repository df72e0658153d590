# F918: under `ReadWritePaths=`, a backup went below an unmounted volume

**Found by** a model-written review of what the code assumes about other programs.

**How it showed.** systemd bind-mounts each `ReadWritePaths=` entry onto itself. With the volume unmounted, `backup` exited with 0 in such a service, and the next mount hid the backup.
One run also recorded an ordinary directory as a mount point, so that backups outside the service failed as "not mounted".

**Cause.** The check of [F299](f299-unmounted-output.md) accepted and recorded any mount.

**Fix.** A mount counts only if its device or its root differs from what its parent mount has at that path. Comparing devices alone would have ignored a real bind mount of another directory.

**Cost.** A record that 0.5.0 made of an ordinary directory now stops the service's backups too, until it is deleted as the error says.

**Test.** `TestBindMountOntoItselfIsNoMountPoint` in `internal/storage/objectstore`. Both cases also passed with real mounts.
