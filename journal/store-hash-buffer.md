# Store: a hash index in the write buffer

## Problem

Nine nodes apply every write. In a profile of the main job at 90,000/s (44ae66e), apply, drain, flush and compaction took 5.7 µs per write on
each node, 51 of 185 µs in all. The target was 2 µs. **It was missed: 3.0 µs in steady state, from 6.1.** The largest items were cache misses on
keys while runs were sorted and merged, the row cache's update, and page faults in a new Pebble batch for every drain.

## Design

| Part | Before | Now |
|---|---|---|
| Point index | Sorted runs, merged at every `Apply`, behind a mutex | A hash table with lock-free readers. A key's records are linked, and a reader skips those beyond its state |
| Order | Always | One radix sort of the live records at the drain. A scan sorts what is new since the last scan; rows are apart from other keys |
| Cache misses | One after another | Loaded 32 at a time in a tight loop, for the index, the values, the filter and the row cache |
| Pebble's batch | A new allocation, up to four waiting | One mapping, reused once its flush and the reads that saw it have ended |
| Row cache | fastcache, in a pass of its own | Rings with a one-line index, updated while the batch is built |
| Size | 64 MiB, up to seven in memory | 256 MiB, up to three |
| Blocks | 4 KiB, always compressed | 16 KiB from a flush; compressed while a sample of them shrinks |

[The earlier design](store-write-path.md) rejected a hash table because the first `RANGE` would sort all of it. That is still so, once per
process. Afterwards a goroutine sorts rows as they arrive.

## Result

A quiet 32-core VM, three alternated runs, two stores at a time. CPU includes flushes, compactions and the collection of the generator's garbage.

```
GOMAXPROCS=8 go test ./internal/storage/kvstore -run '^$' -bench Store/booking -benchtime 1x \
    -preload 1000000 -writes 15000000 -rate 400000 -read-period 4 -buffer-mib 256
```

| | Before, 64 MiB | Before, 256 MiB | Now, 64 MiB | **Now, 256 MiB** |
|---|---|---|---|---|
| CPU per write, µs | 7.3, 6.1, 6.1 | 6.3, 5.3, 5.4 | 4.0, 4.1, 4.2 | **3.0, 3.0, 3.0** |
| of which `Apply` | 1.5 | 1.6 | 0.67 | 0.71 |
| Slowest `Apply`, ms | 393, 164, 123 | 1,293, 806, 993 | 19, 17, 19 | 56, 17, 18 |
| Bytes written per write | 284 | 239 | 272 | 222 |
| CPU per point read, µs | 4.1 | 4.1 | 1.8 | 1.7 |
| Compaction outstanding, GB | 2.3 | 2.9 | 2.3 | 1.8 |

So the code gains 2.0 µs by itself, and the size 1.1 µs. The other figures here are single runs on a machine with a load average of 10 to 80.

In the main job, one profile of 5 s without a compaction showed 1.9 µs per write on a replica, against 4.9 µs for the same steps before.

Keys with little skew, and caches far smaller than the data (`Store/scattered`, `-cache-mib`). The block cache also gets whatever part of
`write_buffer` no batch uses, so it is larger now.

| | 4.6 GB, 32 MiB caches: before | now | 10.5 GB, 64 MiB caches: before | now |
|---|---|---|---|---|
| CPU per write, µs | 8.8 | 3.7 | 10.4 | 7.2 |
| Bytes written per write | 396 | 291 | 455 | 403 |
| CPU per point read, µs | 9.9 | 5.5 | 11.0 | 8.4 |
| Compaction outstanding, GB | 2.4 | 2.9 | 6.3 | 6.4 |

## Smaller changes

| Change | Effect |
|---|---|
| Reuse of the batch's memory | Copying into the batch fell from 0.32 to 0.14 µs per write |
| 32 KiB blocks from a flush, and no compression of incompressible ones | 3.75 to 3.60 µs. I chose 16 KiB, because a cold read loads a whole block |
| 16 against 4 KiB, at 4.6 GB | 4.4 against 4.7 µs |
| L0 threshold 24 instead of 12, with 16 KiB blocks of keys | Compaction fell from 1.3 to 0.86 µs, and reads cost the same. I chose 20 |
| Base level of 16 GiB instead of 4 | No gain |
| 8 MiB files, L0 threshold 12 and 8 KiB blocks, at 4.6 GB | Writes 5.5 against 4.4 µs; reads 7.1 against 8.8 |
| Loading a frame's cache lines before decoding it | Decoding fell from 0.23 to 0.18 µs |
| Prefetching the second bucket of each request filter | A new ID among 96 million: 2.1 to 1.8 µs |

## What failed

- **Huge pages** for every table and arena (60c9cdb; e6608ef removes them) gave 3.03 against 3.09 µs: once misses overlap, so do page walks. But the
  slowest `Apply` took 110 against 31 ms. This VM returns free memory to its host, so a new huge page takes milliseconds, also under a shard's lock.
- **The batch's mapping emptied the block cache.** It was twice the buffer's size, and Pebble charges a batch's capacity, not its length. Only the
  run with small caches showed it: 8.8 against 5.5 µs per read.
- **Snapshots kept generations.** Eight digests could have held 4 GiB. A drain now stops at each open snapshot, and hands it a snapshot of Pebble.
- **Scans waited for merges** of 128,000 records: a p99 of 10 ms. Those merges now hold no lock.
- Request filters that grow 16-fold instead of 4-fold would shorten a young cluster's lookups, but broke the bound on their memory at low rates.

## The price

- At 90,000 writes/s, a range of 100 rows every 50 ms takes 1.2 ms at p50 and 4.1 ms at p99, against 0.8 and 1.7 ms.
- The store's memory outside the Go heap grows by up to 1 GiB, so the heap's soft limit falls from 2.5 to 1.5 GiB.
- A flush writes about 150 MB at once. The [budget for background I/O](background-io.md) spreads it, by how full the next generation is.

## What remains

Per write: `Apply` 0.7 µs, the drain 0.7, Pebble's flush 0.5, its file writes 0.2, and compaction 0.4 to 0.9. About half of the writes reach
Pebble as a key. Pebble parses a batch that has left the CPU's cache, one miss after another (0.2 µs), and its flush copies each value
three more times. Writing blob files and tables directly would save about 0.5 µs by this profile, but Pebble cannot ingest blob references.
