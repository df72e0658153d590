# A parallel import that keeps live rows

## Problem

A model-run trial of a migration overwrote a live cancellation with an old row. An import also ran one transaction at a time, and had no rate limit and no way to delete a key. 2 TB in three hours needs 200,000 rows/s of 1 KB.

## Order

| Option | |
|---|---|
| A worker for each range of key hashes | Not built. The progress would be a position for each worker, and a slow range would hold lines in memory |
| Pipeline the transactions on one connection | Not built. A refusal and its resend change the order |
| **A window of consecutive transactions, where one waits for an earlier one with any of its keys** | `--start-line` still describes the progress. A file with many repeated keys runs as slowly as before |

After a failure, later transactions of the window may have committed. Repeating them is harmless, because none has a key of an earlier unwritten line.
A unique index breaks that argument: a later line could take a value that an earlier one holds only for a while. So a table with one counts as a single key.

## `--if-absent`

Every put has `IFABSENT`, so the leader decides. A conflict names only the first key that exists, and removing one key for each attempt is quadratic in a repeated import.
So after a conflict the importer reads the transaction's keys, and omits those that exist. An import of new rows makes no reads. A put that skips instead of failing would save those reads, but needs a new operation in the log's protocol.
A line that deletes is rejected with `--if-absent`, whose purpose is that no existing row changes.

## Measured

200,000 rows of 1 KB, with three nodes and the importer on four cores of a busy machine, in single runs:

| | Seconds | Rows/s | CPU for each row: importer, leader, replica |
|---|---|---|---|
| Before | 5.8 | 34,000 | 22, 17, 7 µs |
| 16 transactions at once, and lines parsed on all cores | 3.0 | 67,000 | 14, 15, 7 µs |
| `--if-absent`, no key exists | 3.7 | 54,000 | 16, 19, 7 µs |
| `--if-absent`, every key exists | 6.6 | 30,000 | 37, 33, 3 µs |

On the same cores while they were quiet, two alternating runs took 4.6 and 3.4 s before, and 2.1 and 2.0 s after: about 96,000 rows/s.
Up to 8% of the rows then got a degraded receipt, because the import saturates the replicas.

The cores were the limit. 200,000 rows/s would need about 3 cores for the importer, 3 for the leader and 1.5 for each replica. That has not been measured.

The commands of [the guide](../docs/guide/migration.md) were run against PostgreSQL 15, with 25,000 rows that had backslashes, line breaks and large numbers, and then updates, deletes and changed keys. Both tables had the same rows afterwards.
