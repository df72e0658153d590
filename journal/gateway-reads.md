# Point reads at the gateways

## Problem

Prefetch was 39% of the leader's CPU at 90,000 writes/s, while the other eight nodes held the same data and read none of it. With more
data than memory, all of those reads go to one disk.

## The first design

A gateway with a batch of at least 12 requests reads their keys in its own store. It sends the results as *hints*, with its applied
position. The leader must know whether a key has been written since that position.

| Validation | Commit | Result |
|---|---|---|
| Keep applied writes in the overlay for 100 ms, and reject older hints | 65ea403 | Fails under overload; removed |
| **A fixed table of the last write's index, by key hash** | 207b95c | In use |

## What hints gain by themselves

`booking`, 60,000 connections, 90,000 writes/s, data in memory, first variant, alternating runs:

| | Without | With |
|---|---|---|
| Separate machines: leader, cores | 4.09, 4.07 | 3.38, 3.30 |
| Separate machines: p99, ms | 447, 455 | 471, 172 |
| One machine: leader, cores | 4.7, 4.8, 5.0 | 3.4, 3.7, 3.5 |
| One machine: all processes, cores | 21.8, 22.6, 23.4 | 22.2, 23.2, 22.9 |

They move work and save none, so latency and the peak stayed within the noise.

## The first variant collapsed on larger data

With 3 GiB of memory per node, page cache included, the cluster held 90,000/s for 2 minutes, and then fell to 60,000/s, and to 36,000/s
at 11 GB. Reads had become slow enough that batches waited 100 ms at the leader. That made their hints too old, 94% of them, so the leader
made every read itself, and the wait grew further. Short runs on small data could not show this.

The wrong guess was that hints only need to outlast a replica's apply lag. They must outlast the leader's queue, which is longest when
they matter most. The table has no such limit: an older hint only has more keys that were written since, and those are in the leader's
write buffer. It takes 8 MB, and it removed the retention with its special cases for spills, merges and stalled gateways
([simulator.md](simulator.md)). The gateway now also waits 200 µs per read for its disk instead of 50.

| Commits/s of 90,000 offered, one run each | At 4 GiB of store | At 9 GiB | At 11 GiB | At 18 GiB |
|---|---|---|---|---|
| Overlay retention | 55,000 | 61,000 | 36,000 | not run |
| Table of last writes | 90,000 | 89,000 | 81,000 | 72,000 |

The leader is still the limit at that size: 1.2 of its 4.2 cores read for its own clients, for batches without hints and for keys with a
later write, and its compactions fall behind. Not tried: sending its own clients' reads to a replica.

## After a failover

A gateway resends its backlog on a new leader's first reply, and hints from before the epoch's first entry are rejected. So the leader
holds that reply until it serves, for at most 100 ms. This follows from reasoning; its gain was not measured apart. At 90,000/s on separate
machines, 6 of 9 leader failures caused overload refusals before hints, and 2 of 8 with them, on other machines.

## Hints on demand, after the batch

With all data in memory, hints took 9% of each gateway's CPU, and the leader still made the reads of every hot key, whose hints were outdated. A batch
also waited for its reads, and later batches waited behind it. Since `799cb25`:

- The leader first reads its own memory, while it [prepares the batch](leader-loop.md).
- It asks for hints only if the other keys would keep two workers busy for 300 ms: their number times the mean duration of those that it reads. Gateways
  leave one batch in 16 without hints, so that the mean stays known. It stops after 3 s below one worker.
- Hints are messages of their own, eight reads each. Only a request whose key the leader lacks waits for them, for at most 20 ms.

The duration is wall time, so a leader that lacks CPU asks too. That suits separate machines, and wastes CPU where all nodes share one. While hints are on,
a gateway also reads the keys that the leader has in memory. Letting the leader name the missing keys would avoid that, but costs a round trip.

To imitate cold data, nine nodes ran 40,000 writes/s with caches of 32 MiB, and the store's files were dropped from the page cache every 30 ms. There was one
run each, on a machine too overloaded to compare latencies. Compactions are included.

| MB/s read from disk | Leader | Each replica |
|---|---|---|
| Hints with every large batch | 35 | 9 to 12 |
| Hints on demand | 33 | 12 to 15 |

The leader asked once, and the hints of 553 batches were overdue. The runs with 18 GiB above were not repeated.

[Replica reads](replica-reads.md) have replaced these hints, and keep their validation.
