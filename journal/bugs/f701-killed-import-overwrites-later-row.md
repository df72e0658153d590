# F701: a delayed transaction of a killed import overwrote a later row

Since the first import. **Found by** pausing a node, killing the import that used it, importing a newer line through another node, and resuming the first. The older row won in 5 of 5 trials: on the leader, a replica and a router.

**Cause.** The cluster keeps its promises: a write without a reply may take effect until its ID is cancelled or [it is too old](../client-request-age.md). An interrupted import cancels its transactions for that reason. A killed one cannot, and the next one does not know their IDs.

**Fix.** A transaction requires each of its keys to be absent, or to have the version that the import has read. A later put of any one key, or a later delete of one that existed, makes the whole transaction a conflict.
That holds for every writer, and needs no state, wait, further right or new command, so it also works against 0.4.0.

- The import first expects absent keys, so new rows need no reads. After a conflict it reads the transaction's keys, as `--if-absent` did. Later transactions read first, until one finds no row.
- A conflict after the reads bisects the transaction, which shortens the time between the read and the write. A single row gets 1,000 attempts, and then stops the import. An unconditional last attempt would bring the bug back for the busiest keys.
- The deletion of an absent key is a `CHECK` and a `DELETE`. The check alone would leave no tombstone, and a lost write of that key could then be resubmitted.

| Rejected option | Why |
|---|---|
| A fencing row that each import replaces and each transaction checks | It does not protect the service's writes, and concurrent imports would abort each other. In the user's table, ranges, exports and the feed would show it; an internal table needs a new right |
| A deadline in each transaction, as `IF` with `NOW` on a value that the transaction has just put | It only shortens the wait, needs cluster version 5, and starves a slow link |
| A new condition, "not written since this position" | It would save the reads. But it changes requests and the stored lists of lost writes, and the leader would have to remember deletions |
| Record each ID in a state file, and cancel those of dead imports at the start | It helps only on the same machine, and not against the service's own writes |
| Let a node discard the input of a closed connection | It would break clients that close their sending side, and misses a write that the node has already forwarded |
| Derive the IDs from the file | A second import of the same file would be taken for a resend |

**Costs.** 300,000 rows of 1 KB, with three nodes and the importer on three cores of a shared machine, in tmpfs, at 0.6% steal. Three alternating runs each:

| | Rows/s before | Rows/s now | CPU for each row before: importer, leader | Now |
|---|---|---|---|---|
| New keys | 76,000; 75,000; 85,000 | 75,000; 78,000; 91,000 | 11 to 13, 11 to 13 µs | 10 to 13, 10 to 13 µs |
| Every key exists | 72,000; 67,000; 90,000 | 29,000; 32,000; 37,000 | 10 to 15, 9 to 13 µs | 27 to 31, 26 to 30 µs |

An import of 301 rows took 0.15 to 0.20 s while 1, 2 or 8 clients overwrote one of its keys, at 1,600 to 6,300 writes/s (one run each). A fenced table now refuses an import, as it does every condition.

**Fixed later.** An absent key has no version: [F771](f771-killed-import-creates-deleted-row.md).

**Tests.** `TestDelayedTransactionOfAKilledImportKeepsALaterRow` in `tests/protocol`, and `internal/cli/jsonl/window_test.go`.
