# The feed with thousands of consumers

## Problem

500 consumers, each of its own table, fell behind without bound at 2,000 writes/s ([F312](bugs/f312-feed-consumers-scan-every-frame.md)). Each filtered every frame and asked the store for its aborted indexes,
so the work was consumers times frames. And four workers of one named consumer each got every change. The target is 2,000 consumers at 40,000 writes/s, with a p99 delay under 100 ms.

## The index

| Option | |
|---|---|
| One reader that pushes every change into a queue for each consumer | Not built. The node would keep state for each consumer, and a second path would be needed for any cursor that is not at the end |
| One list of positions for each table over the whole cache | Not built. Eviction, gaps and a second reader that is far behind all change the shared lists |
| **An immutable chunk: a run of frames, without its aborted and superseded writes, sorted by table** | A page makes a binary search in each chunk that it passes. The end of the log, the backlog and the archive use the same code |

Partitions have no lists of their own, because each consumer may name another count. A chunk keeps 12 bytes for each write with the key's hash, and a partition compares those.
One goroutine does that for all blocked partitions every 10 ms, so only one with a change wakes. It reads the log only if a blocked partition's table was written.

The cache has two tiers, divided at the index that was applied 4 to 8 s ago. The live tier has one reader and three quarters of the memory. The backlog has two readers, the rest of the memory, and its own turns for large pages.
A router makes the same division for its slots. A first design had one contiguous window that every reader extended. It was dropped on paper: a consumer of a rare table would have had to read everything since its last change.

## The hash

CRC-32 was chosen over XXH3, which the project already uses, because every standard library has it, and a user can so compute a key's partition. Its weakness would be serial keys. `TestSerialKeysSpreadEvenly` checks three such formats.
A partition is a range of hashes and not a remainder, so doubling the count splits each partition in two. The table is not hashed, so one key of two tables has one worker.

## Cursors

All cursors in the consumer's one row would make every acknowledgement conflict with the others. Separate consumers called `name/index` could not enforce one count, and a worker that starts late at `$` would miss changes.
So the consumer's row has the count and the first cursor, and each partition gets a row at its first use. That costs a second read for each page. The count is at most 512, so that a drop is one transaction.

The leader cannot tell cheaply whether a *partition* has a later write, so an idle one of a busy table would have seemed to lag by its `BLOCK`. A blocked partition therefore saves its cursor every 5 s.

## Routers

A router had one node for the feed. It now also uses its two standbys, by rendezvous hashing of table and partition. Connecting to every replica would have spread further, but would have needed probes of all of them from each of 200 routers.

A page used to take two commands at the node: a fetch that found nothing, and then the watch. The fetch also held one of 32 slots. A consumer that returns with the cursor of a small page now starts the watch at once.

## Measured

Three nodes, two routers and two load generators shared **four cores of a busy machine**, whose host took a third of the time when that was checked. Values have 200 bytes. These are single runs of 9 s, so only large ratios and the CPU times mean much.
The first two rows ran at the normal priority beside compilers, and the others at a raised one.

| Build | Consumers | Writes/s | Delivered | p50, p99 delay | Write p99 | Cores: both replicas, router |
|---|---|---|---|---|---|---|
| Before | 500 tables | 2,000 | 48% | 1,057, 6,601 ms | 67 ms | 1.31, 0.09 |
| The index alone | 500 tables | 2,000 | 95% | 101, 523 ms | 113 ms | 0.41, 0.36 |
| With the router's changes | 500 tables | 2,000 | 99% | 12, 24 ms | 13 ms | 0.76, 0.43 |
| The same | 2,000 partitions | 5,000 | 92% | 21, 158 ms | 25 ms | 1.06, 0.83 |
| The same | 2,000 partitions | 10,000 | 93% | 113, 584 ms | 76 ms | 1.01, 1.03 |

The consumers' start takes the missing part: no delay was rising. The four cores are saturated at 10,000/s. At these rates nearly every change is a page of its own, and a page costs a node about 85 µs and a router about 120 µs,
of which a quarter is system calls. So 40,000/s should need about 3 cores of replicas and 4 of routers. **That has not been measured.** `BenchmarkConsumers` in `tests/feed` does it on a larger machine.

`BenchmarkLiveConsumers` is one node's feed without sockets, at the full 40,000 writes/s with 2,000 consumers. It took 45 to 54 µs of CPU for each write, of which 22 are the benchmark's own log and store.

| Change | Effect by itself |
|---|---|
| Consumers that wake together read only up to the position of that check, and take no mutex to leave | The p50 in that benchmark fell from 43, 38, 36 and 30 ms to 29, 28, 28 and 25 ms, in alternating runs. The p99 was 170 to 450 ms in both, with 40% of the time stolen |
| One `background.Yield` for a small page instead of one for each chunk and change, and a lookup of 64 chunks at once | The p99 of 2,000 partitions at 10,000/s was 809 ms before and 584 ms after, which is within the noise. Yields were 14% of the node's profile before |
| A cache lifetime of 4 s instead of 1 s | Not measured alone. With 1 s on starved cores, delayed consumers dropped into the backlog, and the p99 rose to 5 s |

A wrong guess: the decode was expected to remain the main cost. It is 5% of a node's profile, and the rest is per page. Fewer pages would need a push protocol, or a delay on purpose.

### On quiet cores

The same four cores, at a raised priority, with under 3% stolen. The feed goes through one router, and each figure is one run.

| Case | p50, p99 delay | Write p99 |
|---|---|---|
| 2,000 partitions of 4 tables, 5,000 writes/s, two runs | 14, 48 ms; 15, 189 ms | 18; 24 ms |
| The same with `BenchmarkConsumers`, two routers and the Go client | 16, 97 ms | 55 ms |
| 10,000 writes/s | 24, 123 ms | 27 ms |
| 5,000 writes/s, and 100 more consumers from the start of the log | 23, 266 ms | 33 ms |
| 2,000 named partitions, 2,000 writes/s | 142, 1,138 ms | 15 ms |
| `BenchmarkLiveConsumers`, 40,000 writes/s: 4 tables; 1,000 tables | 9, 35 ms; 10, 66 ms | |
| The same with 100 consumers in the backlog | 27, 213 ms | |

In that benchmark the feed took 22 to 24 µs of CPU for each change.

A router that yields only for a watch with several consumers took 0.83 instead of 0.97 cores. Its p99 was 37 and 44 ms at 5,000/s, but 302 ms at 10,000/s. That is no clear gain,
and it would let thousands of watches delay other users' requests, so it was not kept.

## What remains

- **Consumers in the backlog still slow the live ones when cores are short,** as the two rows above show. The tiers separate queues and memory, but both have the same priority.
- **Named consumers miss the target.** Each page holds one of its user's 32 slots in a router for two reads, a write and the wait for that write's apply. One router carried 1,600 such pages a second.
  Saving the cursor while the page is read, or many cursors in one write, would shorten that.

[Groups of partitions](feed-partition-groups.md) took up both points, and measured the target on 32 cores.
