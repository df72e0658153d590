# Secondary indexes

## The problem

A model-written trial built a booking back end on 0.4.0, and kept its indexes by hand: every change of a status was a transaction of three operations, a listing was a `RANGE` and a `GET` for each row,
and any plain `PUT` or expiry left an index wrong. The requirement is that **an index equals its table at every position**, through aborts, suspension, merges, expiry, restores and rebuilds.

Three constraints shaped the design. Replicas, the merge and restores evaluate nothing. Routers are untrusted, so they cannot supply index keys. And a table without an index must pay nothing.

All times are from a machine that was shared with other work, with three nodes and the client on four cores, data in memory, and rows of 1 KB. Ratios are more reliable than the figures.

## Where the entries are made

| Option | Assessment |
|---|---|
| Each replica derives entries when it applies a write | Not built. Every replica would read and parse the old row, a merge and a restore would have to evaluate, and uniqueness needs the leader anyway |
| An asynchronous consumer of the log | Not built. It cannot enforce uniqueness, and a query would not equal its table |
| **The leader adds the entries to the row's own frame** | Chosen. An index is an internal table, so an abort, a suspension, a merge, a backup and a rebuild treat a row and its entries as one write, without knowing about indexes |

An entry holds only its fields and the row's key, so it stays in Pebble while a large row is in the value log. A covering entry was not built: every change of a row would rewrite all of its entries.

The keys are ordered bytes. A number is an exponent and pairs of decimal digits, because a float would make `9007199254740993` a duplicate of its neighbour. `FuzzFieldOrder` compares the byte order with that of exact rationals; 520,000 inputs found no difference.
A unique entry omits the row's key from its own key, so that uniqueness is one point read, which the overlay orders like any other key.

Grants, fences and loss records do not list an index. A flag marks its writes, and it shares those of its table. A fenced table with an index refuses all writes, even with `write_while_fenced`:
a write derived from a row that the merge later replaces would remove the wrong entries. If a failover may have lost writes of a majority, rows can be merged without their predecessors, so the fenced tables' indexes are built again.

## Readiness is a row

| Option | Assessment |
|---|---|
| A state in the control group | Not built. The control state and the log advance separately, so a replica, a snapshot or a restore to a time could say "ready" about rows that lack entries |
| A new kind of frame that changes the catalog | Not built. It is exact, but stores, backups and rebuilds would each have had to carry a new state |
| **A progress row in the index's own table** | Chosen. It is written with each batch of the build, so it is true in every state that contains it. Resuming after a failover or a restore needed no code of its own |

Writers do not know whether an index is ready. They always read the owner of a unique entry, and the builder derives a row again if the overlay has changed it since the scan. That costs a read for the removal of a unique entry, and removes every race between a state change and a request in flight.

## The cost of a write

`BenchmarkIndexedWrites` gives nanoseconds in the preparing worker and in the sequencer.

| Write | No index | Three indexes, first version | Three indexes |
|---|---|---|---|
| Insert | 1,429 and 435 | | 9,749 and 3,196 |
| Patch of a field without an index | 15,348 and 720 | 24,971 in the worker | 21,708 and 975 |
| Patch of an indexed field | 17,801 and 1,054 | 26,076 in the worker | 21,201 and 2,723 |
| Patch of one hot row, in the sequencer | 9,486 | 21,353 | 15,852 |

The first version scanned each row once for each field, and encoded the entries of both rows. Commit ae44b39d finds all members in one pass, and skips an index whose fields have the same text.
Without an index, `BenchmarkLeaderLoop` has the same allocations for a pass, within one, before and after commit 28b1f0ac.
Real nodes with three indexes took 27,500 patches/s, 11,700 on one row, and 12,900 inserts/s.

## How a query reads one state

| Option | Assessment |
|---|---|
| Wait until the store has applied the read index, then read a Pebble snapshot | Not built. Every query would wait for the slowest pending commit, and pay for a snapshot |
| **A range of the index and one batch of rows, corrected by the overlay** | Chosen for the leader. It is the path of `RANGE` and `GET`. The overlay keeps the keys of indexes in a B-tree, because a range otherwise scans every pending write. [An array has since replaced most of it](documents-speed.md) |

A replica reads without a snapshot too, and declines if a row is newer than the range that named it. `COUNT` reads no rows. `SUM` and `FIELDS` run in the front end, so they cost the leader nothing beyond the rows.

| Three nodes, median at 1,000,000 rows | `GET` | `QUERY` of 20 rows | `RANGE` of 20 | `COUNT` |
|---|---|---|---|---|
| Linearizable | 453 µs | 863 µs (1.9 times) | 704 µs | 486 µs |
| `STALE` | 394 µs | 692 µs (1.8 times) | | |

The ratio depends on the fixed cost of a `GET`. **On a single node it missed the goal of three times**, in runs that lost more than half of their processor time to other machines:

| Single node, medians of two runs | `GET` | `QUERY` of 20 rows | `RANGE` of 20 | `COUNT` |
|---|---|---|---|---|
| 1,600 rows | 164 and 306 µs | 1,219 and 1,231 µs | 1,091 and 1,009 µs | 320 and 235 µs |
| 3,700,000 rows | 195 and 358 µs | 2,307 and 2,061 µs | 1,945 and 1,929 µs | 914 and 486 µs |

A query costs 1.1 to 1.2 times a `RANGE` of the same 22 KB, so the remainder is the cost of rows, not of the index. In the small table it took twice a `GET`'s processor time on the node, and three times in the client.
In the large one the node's profile was the index's range 24%, the rows 23%, and decompressing and sending them 19%. No single function stood out.

A wrong guess: the gateway's first byte limit for a reply suited a `GET`, so over HTTP 20 of 20 such queries were deferred and ran twice. A query now starts with a limit that follows its `LIMIT`, and none of 20 is deferred.

## The build

Without clients, and before pacing, 1,000,000 rows took 4.06 s for two fields (246,000 rows/s), 4.25 s for a unique index, and 13.5 s for an array of five elements (370,000 entries/s).
The profile was validation 29%, decompression 23% and the scan 17%. With pacing, a single node took 21.8 s for 3,700,000 rows (170,000 rows/s).

These builds of 400,000 rows ran beside 2,000 writes/s. The machine's load changed between the runs, so each has its own baseline.

| Option | Clients' p99, before and during | Rows/s | Result |
|---|---|---|---|
| No pacing | 9–21 ms, 60–65 ms | 116,000–207,000 | Lost |
| Workers at a background priority (de983bbe, removed by 0ac11c9c) | | 18,000–22,000, and 33,000 without clients | Lost. It cost most of the rate even without clients, probably because other programs shared the processors, and it does not see the queues of links and replicas |
| **Pause for three times a batch's queueing delay** | 31–56 ms, 50–100 ms (1.3 to 1.9 times) | 44,000–150,000 | Chosen. One signal covers every shared queue |

[A later run](documents-speed.md#the-build) on a quiet machine met the goal of 200,000 rows/s beside 40,000 writes/s, with a p99 within 1.5 times.

## Checks

The simulator derives every ready index and every query's page from the rows. It shares only the encoding of one row's entries with the engine. `quorate verify` makes the same comparison on real nodes.
Seeds 200,000,300 to 200,005,299 included 1,774 with indexes, which made 646,575 comparisons, 57,808 queries, 4,247 index conflicts and 781 failed builds. One seed failed, 200,002,359, which has no index: the oracle of read replicas had a gap.
Seeds 300,010,000 to 300,011,499, which add patches and read replicas, all passed; 543 had a ready index. So did 1,200 seeds from 200,010,000 and 1,000 from 300,020,000 at 557ccd3f, of which 780 had one.

Removing each of 19 safeguards showed that three had no detecting test: a write that was prefetched before its index existed, a unique value that a pending write takes or releases,
and a build's dependency on a pending row, which a unique index also gets through its entry. Each now has a scripted test.

Reading the callers of a write found two faults that the simulator does not reach. One is [F494](bugs/f494-resubmission-stops-at-unindexable-value.md).
The other was that an import's batch of rows with arrays could exceed a transaction's limit of index changes. Only the leader can evaluate that, so the import bisects a rejected transaction, which also names the line of a duplicate.
