# F148: an archiver that started before the mount left a gap

**Found by** a model-written review of the [fix of F109](f109-archive-on-unmounted-disk.md), and shown on real processes.

**Symptom.** The archiver began a second archive below the mount point. The mount followed 1 s later. The real archive then lacked 82 indexes, and the archiver reported nothing.

**Cause.** It recognized its archive by the name of the last segment. The first segments of both archives had the same name, but ended at different positions.

**Fix.** It also compares the modification time of the `cluster` object, and continues from the end of the archive that it finds. Device and inode numbers were rejected, since some file systems do not keep them stable.

**Cost.** Two `stat` calls for each object, and no request on S3. Until the mount, the entries go to the directory below it, which looks like any new location.
If the nodes have trimmed them by then, the archiver exits with the gap's position, as it does after a stop of that length.

**Test.** `TestArchiverThatStartsBeforeTheMountLeavesNoGap` in `internal/storage/archive`.
