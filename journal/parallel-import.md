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
So after a conflict the importer reads the transaction's keys, and omits those that exist. An import of new rows makes no reads. An import that overwrites now works the same way, with `IFVERSION` ([F701](bugs/f701-killed-import-overwrites-later-row.md)). A put that skips instead of failing would save those reads, but needs a new operation in the log's protocol.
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

The cores were the limit there.

## On nine nodes

With enough cores, the limit was the one connection. A server parses and compresses a connection's transactions on one goroutine, and those two stages took 4.4 to 5.3 ms for a transaction of 512 rows.
The importer also read no input while it parsed a block, and collected its small heap many times a second. Now it has a connection for every four transactions of `--parallel`, reads the next block meanwhile, and runs with `GOGC=400`.

`tools/peerbench/scripts/run-import.sh` imported 2,000,000 rows of 1 KB, of which 300 bytes were random, on a dedicated machine of 32 cores with tmpfs. **Each line is a single run:** a race in the script, since fixed, lost the repetitions.

| | Rows/s | CPU for each row: importer, leader, replica | Steal |
|---|---|---|---|
| Before; the machine's first run | 103,000 | 23, 22, 8 µs | Low |
| The importer's changes, with one connection (`--parallel 7`) | 149,000 | 16, 14, 4 µs | Low |
| **With four connections** | **232,000** | 17, 17, 4 µs | High, in this run or the next |
| The same with 980 random bytes | 116,000 | 16, 25, 13 µs | The same |
| The same on three nodes, with 1,500,000 rows | 261,000 | 10, 13, 5 µs | Low |

Two thirds of the incompressible rows on nine nodes got a degraded receipt, and a transaction waited 12 ms for a majority. By its row size, that run sent about 0.7 GB/s over loopback and stored 1.6 GB/s in tmpfs, all on one machine. It has not been repeated on separate ones.
In the other runs with four connections, the longest stage was `gateway_queue`, at over 5 ms. So the next limit is probably the gateway's admission of large requests, and not the importer.

A first version parsed one block ahead, and imported it when the next was full. A slow pipe then held a full block back, which `TestInterruptEndsACommandThatWaitsForStandardInput` showed.

The commands of [the guide](../docs/guide/migration.md) were run against PostgreSQL 15, with 25,000 rows that had backslashes, line breaks and large numbers, and then updates, deletes and changed keys. Both tables had the same rows afterwards.
