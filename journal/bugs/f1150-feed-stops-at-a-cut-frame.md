# F1150: the old archive did not serve the last changes before a restore point

**Found by** a model-written test.

**How it showed.** After `restore --to-position`, a consumer that was behind read 125 of 150 changes from the old cluster's archive, and then got `cursor_trimmed`.

**Cause.** The restore point lay inside a frame, as it usually does under load. The feed dropped each archived frame whose last entry was not in the history. The test of [F915](f915-restore-breaks-consumers.md) had one entry in each frame.

**Fix.** The feed cuts that frame at the end of its epoch, as the replay does.

**Tests.** `TestArchiveIsServedUpToARestorePointWithinAFrame` and `TestArchiveIsNotServedBeyondARestorePointWithinAFrame` in `internal/frontend/feed`.
