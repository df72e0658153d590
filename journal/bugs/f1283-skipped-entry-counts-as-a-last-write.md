# F1283: a consumer had to reload if its cursor preceded an aborted or suspended write

**Found by** a model-written test of the fix of [F1210](f1210-feed-lacks-restored-copies.md), on real processes.

**How it showed.** A consumer's cursor was that of its table's last change. A later write was suspended, and `recover` or `restore --to-position` committed it. Every node answered with `cursor_trimmed`, although the consumer had every change.

**Cause.** The store and the search of the log counted a skipped entry as its table's last write. The feed omits such an entry, and a copy that commits it has its own index.

**Fix.** Neither counts it.

**Cost.** The search reads the store's markers of skipped entries for each part of the log.

**Test.** `TestLogSummaryNeverPrecedesAWriteAndIsExactWithTheWholeLog` in `internal/node/backup` now skips a third of its writes.
