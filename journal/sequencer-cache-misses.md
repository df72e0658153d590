# The sequencer's cache misses

**Problem.** Three nodes and six routers stopped at 333,000 writes/s with a third of the cores idle, because the leader's loop was always busy. Its profile had 2.6 µs a write:
1.5 in `Admit`, 0.34 in the commit tracker, 0.21 in eviction and 0.17 in replies. No function stood out, but nearly every costly line was the first read of a cache line.
[An earlier change](leader-loop.md) had already moved hashes, records, rights and the entry's layout out of the loop.

**Roofline.** A write with its share of the reads made the loop touch about 50 lines, counted from the sizes of the structures. A tight loop of prefetch instructions took 16 ns a line on a busy machine.
So 0.8 µs remain if all misses overlap perfectly, and less only with smaller structures.

## What changed

- **A pipeline of prefetches** (`engine/txn/cache_misses.go`): the request, then its operands and entry, then its buckets, then their first links. Eviction and the tracker look ahead too. It replaces the loop that loaded a whole batch's buckets.
- **Fewer lines.** The fields that a write needs come first in `api.Request`. New IDs share one absent record. Preparation finds a read's table, the batch's users, and whether any request needs a worker.
- A reply's array keeps its capacity, and a short counter is parsed in one call.

The simulator's traces of 30 seeds are identical before and after.

## Measurements

`BenchmarkLeaderLoop` at 250,000 writes/s on four cores of an overloaded machine. The figures are the loop's CPU time in profiles, in µs a write, from alternated runs.

| Variant | Whole loop | `Admit` | Kept |
|---|---|---|---|
| Before | 4.1, 3.8, 4.5 | 2.6, 2.5, 2.9 | |
| Fewer lines alone | 3.9, 4.3 | 2.6, 2.6 | Yes, though no gain shows |
| With prefetches for groups of 16 requests | 3.1, 3.3 | 1.9, 1.9 | No: as good, but its loads overlap no work |
| With the pipeline | 3.3, 3.2 | 2.0, 1.9 | **Yes** |
| The pipeline with `PREFETCHW` for the entry | 3.4, 3.2 | 2.0, 1.8 | No |
| The pipeline, in a later set with fewer collections | 2.9, 2.9 | 1.7, 1.7 | |
| The same with huge pages for the heap | 2.4, 2.8 | 1.4, 1.4 | No: see below |

**On an idle machine that benchmark shows no gain:** 2.3 and 2.4 µs without prefetches, and 2.6 and 1.8 with them. Its few threads probably share one cache there. That may be why [the first attempt](leader-loop.md) at prefetches was removed.
So the benchmark cannot judge such a change, and a whole cluster must.

Three nodes and six routers on tmpfs, on a 32-core machine that ran nothing else. `bench --keys 300000 --connections 600 --processes 6 --pipeline 16 --duration 10s`. The loop was always busy.

| Variant | 1,000 writes/s | The loop's CPU per write, µs | Steal |
|---|---|---|---|
| Before, on two machines | 333, 316 | 2.6 in the first | 1.1%, 1.5% |
| Fewer lines alone | 285 | | 1.5% |
| With a prototype of the pipeline, on that machine | 386 | 2.2 | 0.3% |
| That with huge pages | 371 | | 4.1% |
| The final code | 316, 222, 53 | | 12%, 27%, 57% |
| Before, in the same set | 159, 136 | | 35%, 38% |

These are too few runs to state the gain closely, and the final code has none on a quiet machine. The aims of 2 µs and 500,000 writes/s are **missed**. At 386,000/s the machine had 24 of its 32 cores busy,
so 500,000/s would need all of them. Huge pages gained nothing in the cluster, and [their first use is slow](garbage-collection.md#first-use-of-the-heap).

With nine nodes and 9,000 direct clients, the earlier code served 189,000 writes/s with 27.6 cores busy, 5.2 of them in the generators. That is 146 µs a write, and 330,000/s allows 97.
The other eight nodes take 11.6 µs each, of which about 4.4 is their work as replicas. So the cores bound that peak, and a faster loop cannot raise it much.

## Not done

A pending write still has 672 bytes, and eviction reads most of them again. An overlay whose slots expire by their index would need no eviction, but suspended and aborted writes stay for longer than their index says.
The text of a conflict is still formatted in the loop, at about 0.05 µs a write.
