# F130: a restore's loss record spans committed writes

**Open.** Found by a model-written review of backups.

**How it shows.** A backup is taken while two writes are suspended, and a third has committed between them. After a restore, one record of `LOSSES` covers all three, although the third is present.
`AWAIT` on its position confirms it, and answers `LOST` for the other two.

**Cause.** A record is one range of indexes, and the backup's manifest has only the first and last suspended index of an epoch.

**What was considered.** One record for each run of indexes. The control state would then grow with the number of suspended writes, and [its size is limited](bug-f67-catalog-size.md). It was not built.

**Test.** The expected failure is `TestKnownBugF130…` in `internal/node`.
