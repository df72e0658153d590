# F1282: a separate log of 0.5.0 was forgotten after a move

**Found by** a model-written test of the fix of [F1220](f1220-snapshot-at-the-original-mount-point.md), on real processes.

**How it showed.** A directory that had last run 0.5.0 was recovered in place, or its log was moved out of `L`. No warning named the old log, and a later start with `--log-dir L` exited. Nothing was lost.

**Cause.** The node kept its link to a former log only if that log recorded it as the owner, and 0.5.0 records none.

**Fix.** A log without an owner becomes a former log too. A start with `L` would have adopted it anyway.

**Cost.** A copy of such a directory also warns about the original's log, until the original has started with this release. The warning says to keep it then.

**Tests.** `TestLogWithoutAnOwnerBecomesAFormerLog` and `TestCopyStopsListingAFormerLogThatTheOriginalHasAdopted` in `internal/node/datadir`.
