# F1281: the warning about a former log named the directory of the current one

**Found by** a model-written test of the fix of [F1220](f1220-snapshot-at-the-original-mount-point.md), on real processes.

**How it showed.** `current/log` was an operator's own link to a directory `W`, and the node was then given `--log-dir W`. The log moved to `W/log-ID`. Each start said to delete `W`, and that deleted the current log.

**Cause.** The warning named the link's whole target, although a move copies only its files.

**Fix.** If that directory has a subdirectory, the warnings name its files. Omitting the warning was rejected, because the old segments keep their space and their deleted rows.

**Test.** `TestFormerLogOfAnOperatorsLinkExcludesTheCurrentLog` in `internal/node/datadir`.
