# A model-written check of the denser indexes

The model that ran this check wrote none of [the changes](dense-indexes.md) to the census, the record index, the row filter and the row cache, nor [the orders by table](documents-speed.md).
All runs had four cores of a shared machine, so only counts and outcomes mean anything.

## Found

No run and no review found a lost write or a wrong row. A flood of large rows killed a node of 400 MiB, which is [F715](bugs/f715-ranges-over-large-rows-outside-the-budget.md).

## Review

| Change | Why it holds |
|---|---|
| The census skips tables | Only a drain adds a pointer, also in a conversion. It sets the table's bit before that, and the census reads the bits after its end. A table without the bit can only lose pointers, so one in which neither the flushed state nor an open snapshot had any never has one again. A restart or an installed checkpoint starts with all bits. Intents hold no pointers |
| `moveSlot` | A slot stays within the two buckets of its tag, which a drain both clears. Scanners that move slots exclude drains |
| Parallel searches | Each writes only its own result, the caller waits for all, and the cache's epoch was loaded before any |
| The filter omits tables | Its only reader treats such a table as present, and the set never shrinks. A wrong catalog or a reused ID costs time only |
| The row cache | A reader copies an entry under its shard's lock, so none holds replaced bytes. A drain deletes a row from the class that it leaves |
| The orders by table | Each kept order is immutable and covers a prefix of the table's records. A scan truncates it to its own state, and sorts the rest |

## Model tests

A census decides on a table only at the end of a page of 16,384 keys, which no random test reached.
**`TestTablesGainAndLosePointersDuringCollections`** is new, and does. Tables gain and lose their large rows beside censuses, snapshots and restarts; their IDs include one that ends in `0xff`, and the last.
It fails if the census forgets the appended tables, the marked ones, or those of snapshots. The census's own test missed the third.
`TestConcurrentReadsMatchTheHistory` now also takes tables out of the filter while it is in use. With pages of 7 keys, the first passed 100 seeds, and the second 6 in each format, which covers drops and the conversion.

## Real processes

Three nodes ran in control groups. A client with 64 connections kept an exact model of four tables, with values of 1 byte to 20 KB. One table had a non-unique index, one got its first large value
after two thirds of the run, and one was not written after the start. It compared every `GET`, `RANGE` and `QUERY`.

| Nodes | `kill -9` | Writes; reads | Result |
|---|---|---|---|
| Three of 400 MiB, with 2 million other rows | 10, of which three at once | 323,008; 494,482 | All matched, and `verify` found the index equal to its rows |
| Two of 400 MiB whose record indexes were full, and one of 700, with 6.8 million other rows | 3 | 230,977; 340,456 | All matched |

## Floods

The record indexes had their largest size. The figure is the highest resident memory without files, in MiB, sampled every 50 ms.

| Flood | 400 MiB | 700 MiB |
|---|---|---|
| 150,000 puts/s offered by 6,000 connections | 332 | 541 |
| Puts of 4 KB or 1 MiB, or `GET`s of 1 MiB, from 300 to 3,000 pipelining connections | 320 | 544 |
| `RANGE`s over rows of 1 MiB | 379 | 557 |
| Puts, `GET`s and `RANGE`s of 1 MiB together, from up to 4,500 connections | 391; killed with `GOMAXPROCS=16` | 554 |
| The same with F715's permits, and `GOMAXPROCS=16`, for 90 s | 389 | |
| The same with both parts of the fix | 377 | |
| The fix, four processors and 6.8 million small rows, which overfill the index of 400 MiB; also with rows of 4 KB | 352 | 558 |

**The margin at 400 MiB is thin.** With the fix and `GOMAXPROCS=16`, the live heap still reached 214 MB, against a share of 160 MiB: 35 of requests, 29 of incomplete commands, 27 of peers' messages, 23 in the compressors and 17 in ranges.
The queues are at their minimum there, and no bound covers their sum. The floods of large reads also caused elections, on cores that the client and other tests shared.

## The time of the tests

`kvstore` now tests its two formats in concurrent processes. With `-race -short` both passed in 10 min 38 s and 17 min of CPU time, while the floods above ran on the same four cores. I did not time the serial run again.
The longest are `TestStoreMatchesModel` and `TestConcurrentReadsMatchTheHistory`, at 3.5 to 5.5 minutes in each process.

## Not tried

- Power losses on real processes, a conversion by real processes after these changes, and a full index in 700 MiB.
- F715's permits do not cover cold `GET`s of large rows, which took at most 12 MB in the profiles. Before `upgrade finalize`, Pebble loads a row before the range has its permit.
