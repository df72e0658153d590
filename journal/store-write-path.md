# Store: the cost of a write

## Problem

Every replica applies every write, so this cost counts nine times. With Pebble's usual settings (64 MiB memtables, Snappy, Bloom filters)
a booking write cost 23 to 26 µs of CPU and left 1.8 GB of compaction undone. A run slow enough for compactions to finish cost 42 µs.
The target was 10 µs.

All figures come from `BenchmarkStore` on a shared 32-core VM with a load average between 10 and 130. They are CPU time per write, with
flushes, compactions and garbage collection. Identical runs differed by up to 17%, so smaller differences from one run mean little.
The variants are switches in `internal/storage/kvstore/experiment.go` at 5e79cb6; f850ffe removes them. The old store is at the tag `baseline`.

## What the profile showed

Tuning alone reached 13 to 18 µs, and the serial apply step stayed at 5.5 µs, which caps a node at 180,000 writes/s. Of that, 3.1 µs was
the search of the memtable's skip list: its nodes lie between 1 KB values, so each step misses the CPU cache. An overwritten value was
also carried until the flush.

## Design

A write buffer replaces the memtable. Each `Apply` appends its records to an arena, with keys apart from values, and sorts them into an
immutable run; runs merge like a binary counter. At 64 MiB the last record of each key goes to Pebble as one sorted batch. Pebble flushes
a batch larger than half a memtable without inserting it anywhere. Immutable runs also make snapshots free and keep readers off the writer's lock.

Considered and not built:

- A value log of our own. Its garbage collection needs a point read per value, which costs more than the whole budget.
- A hash table as the buffer. The first `RANGE` would have to sort all of it.
- Ingesting tables. Pebble refuses tables with blob references, and an ingest can persist ahead of earlier batches.
- Draining in small sorted batches. A memtable rotation between them would break the rule that a crash keeps a prefix.

## Each change by itself

1 KB JSON values, 1 million rows loaded, 5 million writes at 200,000/s. Each row changes one thing from the chosen design, in one run.

| Variant | µs per write | Written per byte | Verdict |
|---|---|---|---|
| Chosen design, three runs | 10.9, 9.3, 10.5 | 0.41 | |
| Memtable instead of the write buffer | 13.2 | 0.42 | Apply step 5.5 against 2.8 µs; reached only 168,000/s |
| Values inline | 15.3 | 0.91 | Lost; see the price below |
| 16 MiB buffer | 12.0 | 0.47 | Four stalls, and 1.9 GB undone |
| No block compression | 9.1 | 0.88 | Twice the bytes for about 1 µs |
| Snappy instead of MinLZ | 10.3 | 0.41 | No difference |
| Zstandard | 14.4 | 0.25 | The one flush thread stalls at 126,000/s |
| 16 KiB blocks | 9.9 | 0.39 | No clear gain, and larger reads |
| Writeback every 4 MiB instead of 512 KiB | 10.4 | 0.41 | No difference |
| No cgo | 10.7 | 0.43 | No difference |
| 50 or 2,000 entries per `Apply` instead of 400 | 11.2, 10.3 | 0.41 | Apply step 3.1 and 2.4 µs: the group size hardly matters |

A 256 KiB buffer under Pebble's 4 KiB file writes was invisible in one such run. Three alternating pairs with 250-byte values showed it:
5.2, 5.1 and 4.8 µs with it against 5.8, 5.7 and 5.4.

Tree shape, with 12 million writes offered at 250,000/s, from L0 threshold 4, blob depth 100 and a 1 GiB base level. "Ordered" has ascending
keys and Zipf skew; "scattered" has random keys and less skew.

| Variant | Ordered | Scattered |
|---|---|---|
| Starting point | 11.4 | 13.7, 16 stalls |
| Blob reference depth 10 | 12.7, 6 stalls | 17.1, 2 stalls |
| Blob reference depth 1,000 | 10.9 | 11.9 |
| L0 threshold 12 (chosen) | 9.9 | 11.6 |
| Base level 256 MiB | 12.0 | 14.5 |
| Base level 4 GiB | 11.8, 6 stalls | 13.9, 39 stalls |
| 8 MiB files instead of 32 | 11.7 | 13.8, 6 stalls |
| 128 MiB buffer | 10.1, with 0.8 GB more memory | 13.2 |

The depth is 200, a compromise that was not measured against 1,000 at scale: every reference is held in memory for every table.

## Result

Alternating runs, in µs per write.

| Workload | Before | After, 1 KB values | After, values compressed by the gateway |
|---|---|---|---|
| `booking` at 120,000/s | 23.0, 25.6, 24.8 | 12.1, 12.1, 11.3 | 6.6, 7.6, 6.2 |
| `put` at 200,000/s | 14.6, 14.6, 15.6 | 8.6, 8.3, 8.4 | 4.1 (one run) |

The booking runs left 1.8, 1.2 and 1.0 GB of compaction undone. The cost rises with the size: 11.2 µs at 14 GB ([sizing](../docs/operations/deploy.md#sizing)),
so the target holds only below about 10 GB. What remains is mostly Pebble's compaction of keys.

With 250-byte incompressible values, I expected inline storage to catch up. It did not: 8.5 µs and 3.4 bytes written per byte (without block
compression, L0 threshold 4) against 6.0 µs and 1.0. Values are separated from 64 bytes.

## The price

- A cold range of 100 rows of 1 KB took 1.5 ms against 0.6 ms inline, because neighbouring values are in different files.
- A digest of 1 KB values ran at 37,000 rows/s against 220,000 inline, once, on the overloaded machine. With 250-byte values it runs at
  210,000 to 500,000.
- A replica's store peaks at 0.6 to 1.0 GB of memory instead of 0.4.
- Pebble's value separation panics on some damage: see [store-faults.md](store-faults.md).

## A wrong guess

Copying into the drained batch looked like page faults from a fragmented heap, so I gave every batch one size. Without that, a write cost
9.4 µs, no more than with it. Removed.
