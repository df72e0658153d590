# F74: a backup could not resume between its last two objects

**Found by** a model-written test of backups, and a model-written review.

**Symptom.** After a kill between `manifest.json` and `SHA256SUMS`, or one lost S3 reply, the repeated command said "is not empty", and `verify` said that the checksums were missing.

**Cause.** A resume accepted only parts. And the S3 library repeats a conditional write whose reply is lost, which then conflicts with its own object.

**Fix.** An existing object with the same bytes counts as written. A manifest of the same cluster without checksums counts as an interrupted run: the command resumes as usual, and replaces it at the end.
Adding only the checksums was rejected, since they would vouch for a manifest that nothing had checked, and report an old backup as a new one.
A read from S3 that ends within its body is now repeated too.

**Cost.** None measured.

**Tests.** `TestBackupResumesWithoutItsChecksums` in `internal/node`, `TestManifestCanBeSavedAgainButNotReplaced` in `internal/node/backup`, and `TestReadSegmentRepeatsAnInterruptedTransfer` in `internal/storage/archive`.
