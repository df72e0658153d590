# F130: a restore's loss record spans committed writes

**Found by** a model-written review of backups.

**How it shows.** A backup is taken while two writes are suspended, and a third has committed between them. After a restore, one record of `LOSSES` covers all three, although the third is present.
`AWAIT` on its position confirms it, and answers `LOST` for the other two.

**Cause.** A record is one range of indexes, and the backup's manifest has only the first and last suspended index of an epoch.

**Fix.** The restored store knows which indexes were skipped and have no copy. The record keeps the lengths of their runs, and `LOSSES` replies with one element for each run. It also works for backups of 0.3.0.
One record for each run was rejected: each would repeat its tables in the control state, whose [size is limited](f67-catalog-size.md), and get a warning in `status`.

**Cost.** Two numbers in the control state for each run. Only a restore writes them, and its cluster has version 4.

**Test.** `TestLossesOfARestoreOmitTheCommittedWritesBetweenSuspendedOnes` in `internal/node`.

**The remainder.** Beyond 10,000 runs, or 30,000 divided by the number of their tables, the control state joins the nearest runs. In 0.4.0 `LOSSES` then spanned committed writes again.
It now separates them by the store's markers, in pages: see [exact loss records](../exact-loss-records.md). The test is `TestPagesSeparateTheRunsThatTheStateHasJoined` in `internal/metadata`.
