# F936, first part: repeated restarts shortened the log past an archiver

**Found by** a model-written review, as the rest of [F413](f413-restart-shortens-the-log.md). It was then shown on real processes.

**How it showed.** One node had a `log_retention` of 64 MiB, and its archiver was stopped. After 120 restarts with one small write each, the log's files took 816 MiB, and the archiver exited with a gap. With the fix it continued.

**Cause.** Each start leaves the rest of a segment unused. `Trim` had to count those bytes beyond 512 MiB, or a node that restarts in a loop would fill its disk.

**Fix.** When a start or a truncation seals a segment that is over a sixteenth unused, a background copy of its used part replaces it. The unused bytes are then gone, so neither limit is reached.

| Option | Against |
|---|---|
| Store the used size, and count only that | The disk still fills |
| Truncate the file | Its header has the allocated size, and a shorter tail counts as damage. A repair can make any segment the tail |
| Punch a hole | It differs between systems, and a recycled segment would no longer have its space reserved |
| Copy during the start | It delays each start, and `recover` would change the files that it reads |

The copy is an ordinary segment, so 0.5.0 reads it.

**Cost.** Each start, and each truncation after a failover, copies up to 60 MiB within the budget for background I/O. A stop waits for the copy.

**What remains.** A segment stays as it is if the process is killed during the copy, or the disk is nearly full. The allowance of 512 MiB covers those.

**Test.** `TestNoNumberOfRestartsOrTruncationsShortensTheRetainedLog` in `internal/storage/wal`. `TestPowerLoss` now also cuts the power during copies.
