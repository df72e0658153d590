# F109: a brief unmount left a gap in the archive

**Found by** a model-written test of the operator's tools.

**Symptom.** The archive's file system was unmounted for 5 s. The archiver reported nothing, and a later restore failed with a gap: those segments lay below the mount point.

**Cause.** A write creates its missing directories, and the archiver checked the location only at its start.

**Fix.** Before and after each write, the archiver checks that its last segment is there. If not, it warns and retries, or continues from the end of the archive that it finds.
Checking only the `cluster` object was rejected: an archiver that starts during the unmount creates its own. `backup` likewise checks its parts before and after it writes the manifest.

**Cost.** Two more requests for each object.

**Tests.** `TestUnmountedArchiveGetsNoGapAndReportsNone` in `internal/storage/archive`, and `TestBackupFailsIfAStoredPartDisappears` in `internal/node`.
