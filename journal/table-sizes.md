# Estimating a table's size

**Problem.** `table list` had no sizes. A blind write does not read the row that it replaces, so neither the leader nor a store knows whether it adds a row.

| Option | Verdict |
|---|---|
| Counters in the apply path | Not built. They need a read for each write, and a stored format |
| The entry counts of Pebble's files | Not built. They count every version and tombstone, and miss the write buffer, which holds all of a new table |
| The value log's census | Not built. It may be hours old, and omits rows below 64 bytes |
| **Scan a sample of the keys on request** | Chosen. A pointer states its row's size, so no value is read |

`table.list` stays as it was, because `import` and `export` call it, and programs pass its elements to `table.create`. The estimates are the operation `table.sizes`.

Ratios of the estimate to the true row count, on a shared machine. *Small* has 60,000 rows that were each written twice, in a store with a write buffer of 2 MiB.
*Random* has 0.1 to 6.2 million random keys under 12 million writes. *Drifting* has 25,000 to 3 million ascending keys, whose values grow from 8 to 98 bytes.

| Step | Small | Random | Drifting | Time for both large tables |
|---|---|---|---|---|
| The start of each range; Pebble's bytes less the blocks at that start; buffered records checked in the hash index | 0.85 to 0.87 | 0.96 to 1.02 | 0.93 to 1.01 | 1.9 s |
| Half of the blocks at both borders subtracted; buffered keys sampled by their hash | 0.97 to 1.04 | 0.99 to 1.02 | 0.80 to 1.03 | 0.25 s |
| **Both ends of each range** | 0.99 to 1.09 | 1.01 to 1.07 | 0.96 to 1.03, and once 1.41 | 0.41 s |

Pebble counts the whole blocks at a range's borders in every level, which made a short sample seem sparse. The second step gave the drifting table as little as 0.57 of its bytes, which is why the third scans both ends.
That gave 1.03 to 1.17 of the keys and values, to which the rows' headers add about a tenth, and once 1.67. That one reading was [F700](bugs/f700-table-estimate-multiplies-unflushed-rows.md).
Pebble offers only the ends of its files as keys to start from, so a table in few large files has few ranges.

A first draft subtracted two offsets from the table's start. A compaction between the readings would have moved them by far more than a sample's size, so each reading now covers only the range itself.
