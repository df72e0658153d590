# Indexes for ten times the memory

## Problem

[Small nodes had slots for half of their rows](large-data-after-the-budget.md): rows of ten times the memory needed 45% of it at 18 bytes each, and got 23%. The others were searched in Pebble, one after another.
Three nodes with 700 MiB served 87,000 writes/s at most, and nine separate machines with 900 MiB served 49,000 of 90,000.

## Fewer bytes for a row

| Part, bytes for a row | Before | Now | How |
|---|---|---|---|
| Record index | 10 | 8.35 | A slot's tag leads to its other bucket, so an insert into two full buckets moves one slot away. At 96% of 312 million slots, 0.12% of the oldest keys had none; without moves it was 0.21% at 80% |
| Two row filters | 4 | 2.8 | Fewer bits. A false positive costs a search of Pebble, which is now parallel |
| Block indexes | 2.5 | 1.1 | Varint steps in runs of 32, only in memory |
| Census; scan cache | 1.25; 0.25 | 1; 0.25 | |
| **All** | 18 | 13.5 | |

The caches yield the rest of the third that this needs. A write buffer counts four times instead of five, because a batch of pointers is small. Below 640 MiB the heap's minimum leaves less: 400 MiB indexes rows of 5.6 times its size.
**The price** is the block cache of a node below 12 GiB, which falls from 768 to 307 MiB at 8 GiB, with the room of the write buffer. A store of small rows then reads more blocks from the page cache. I did not measure that case.

| Not built | Why |
|---|---|
| Slots of 5 or 6 bytes, with as many bits of the ID as the log needs | IDs never change, so a year of Tervola's writes needs 41 bits, and a tag needs 12. It would gain a third in a benchmark's young store, and a tenth in a real one |
| A slot that names a page instead of a record | The page may hold an older record of the same key, which breaks the index's one invariant |
| No filter for rows with a slot | A lost slot would then be a wrong answer instead of a slow one |
| Shares that move between the caches and the indexes as the rows grow | Pebble's block cache cannot shrink, and the page cache already gets what the indexes do not use |

## Following the bottleneck

Three nodes with 700 MiB and 18 million rows on a quiet 32-core machine, with six routers, 20,000 connections and a switchover. Two nodes shared its disk in control groups, and the third used tmpfs.
[The earlier runs](large-data-after-the-budget.md) had all three on the disk. Each line is one run of 12 to 24 s at 8b7551bd, which has the denser indexes and none of the later changes. Times are in ms.

| Offered writes/s | p50; p99 | Before | 200,000 rows | Leader: cores; collections/s |
|---|---|---|---|---|
| 60,000 | 4.9; 14.2 | 6.9; 25.3 | | 4.1; 3.8 |
| 90,000 | 6.8; 22.0 | 14.3; 182 | 5.5; 15.0 | 5.3; 7.4 |
| 130,000 | 12.3; 37.4 | 87,000/s served | | 6.2; 12.2 |
| 180,000, only the leader on the disk, no switchover | 135,000/s served | | 165,000/s served | 7.3; 21 |
| The same with 2,800 MiB for the leader, and the third node rebuilding | 18.4; 365, none refused | | | 4.8; 1.2 |
| 90,000 with an index and a filter that never fill | 42,000/s served | | | 11.4; 13.6 |

**At 90,000 the p99 is 1.47 times that of small data, and misses 1.25.** In the slowest 1%, `majority` grew from 1.7 to 5.6 ms, which is the log's sync on the shared disk, and `prefetch` only from 0.3 to 1.2.
The second of the switchover was no worse than with small data: 39 against 32 ms. So a successor is warm. These runs were not repeated after the changes below.

| Found | Change | Gain by itself |
|---|---|---|
| A batch searched Pebble in series | A goroutine for each search | Not separated from the denser index |
| With an empty index, over 400 goroutines waited for the block cache's locks, and a fifth of a search grew its stack | At most 32 for the store, and the caller makes the first search | 15,000 to 18,700 writes/s on four busy cores; one run each |
| 4,000 searches a second even with small data, a tenth of the leader's CPU. Written bookings pushed the sailings' counters out of the row cache within 0.3 s | Small rows have a quarter of the cache, and are replaced in place | At 180,000 writes/s, 139 searches a second in 4,800 MiB, against 2,766 in 2,800 MiB before |
| 7 to 21 garbage collections a second, with 85 MiB of the budget unused | The heap's limit is its share above the live heap, as far as that is unused | The heap's goal in 700 MiB rose from 145 to 215 to 240 MB. The ceiling was not measured again |
| `verify` paused for three times each step, although the steps are CPU time. Beside a census it hashed under 50,000 rows a second | It has the pace of a rebuild | 190,000 rows/s, of rows twice as large, from tmpfs |
| Secondary indexes had three quarters of the keys that a census read | It skips the tables in which the previous one found no pointer, and no drain has added one | By the count of keys; not timed |

**A wrong guess:** in overload, the stage `network` took 140 to 380 ms, which looked like a lock on the links' goroutines. Their dumps showed the budget of a router's requests, which leaves the link unread. It is an effect of the overload.

## Allocations that passed the limit

[A replica had reached 406 of 400 MiB](checks-0.5.0-store.md#left) with one filter of request IDs. Such a filter now takes at most 1.5% of the budget, or a 17th of all IDs. The record index's last growth was a larger step, a fifth of the budget,
and request IDs may have taken that. It now waits until it fits below the level `exhausted`.

A replica with 18 million rows in a control group of 400 MiB took 19 million request IDs in steps of 6 MB, and used at most 307 MiB. That run did not reach the level `critical`; only unit tests cover the two bounds there.

## The largest store

One node in a control group of 4,800 MiB, on the quiet machine's disk, with 30 million bookings and shipments and 36 million incompressible ones. The store grew from 54 to 60 GB. It is one run, after all of the changes above.
The load used the first 30 million rows. Without replicas, its latency shows only the store's part.

| Step | Result |
|---|---|
| Preload | 310 s. The node then used 3.05 GB |
| `kill -9` | It accepted a write after 0.8 s |
| 90,000 writes/s for the next 23 s | None refused, with p50 8.1 and p99 158 ms. It made 36,000 searches of Pebble a second, and used 8.1 cores. Half of the rows were indexed when the load ended, and all after 32 s |
| 180,000 writes/s | None refused, with p50 9.3 and p99 28.9 ms, on 5.1 cores and 20,700 disk reads a second |
| A new node on tmpfs copies it, beside 60,000 writes/s | 56.8 GB in 146 s, or 389 MB/s. **The p99 of a typical second rose from 11 to about 42 ms** |
| `backup --rate 0` and `verify` together | **Neither had finished when the run ended after 256 s.** The backup had 35.6 GB. `verify` was at 74% on tmpfs and 30% on the disk. Beside both, 60,000 writes/s had a p99 of 18.9 ms |

At those rates, 2 billion keys take about 7 minutes on an idle node, and 26 on a leader under that load. The table alone took 300 million keys in 23 s on four busy cores, or 150 s for 2 billion. Both are extrapolated.

## What stands in the way

- **A rebuild's tail is the source's disk, not its garbage.** The source above was the leader, and read 418 MB/s from a device that sustains 400 to 540, with 15 reads in its queue. `majority` took 25 ms of the slowest 1%, and it collected garbage 0.4 times a second.
  From a replica on tmpfs with 700 MiB, a copy of 12.5 GB raised the p99 of a typical second from 14 to 17 ms; its rate was not recorded. So I did not reuse the chunks, which would need an exception to the rule that a sent buffer never changes.
  Only the check of a file is paced, and the reads of chunks can run ahead of it. Making them wait for it would trade rate for latency on such a disk, and was to be tried next. [The cause was the readahead](large-maintenance.md).
- **A node of 700 MiB is limited by its heap.** The leader allocated 3.3 KB for each write, with 30 to 50 MB of room between two collections. Small data stopped at 165,000 writes/s in the same memory.
- **A search of Pebble costs 90 to 300 µs with 16 sorted runs and a small block cache,** so a leader without any index is limited by CPU: to 42,000 writes/s in 700 MiB, and to at least 90,000 in 4,800.
- **`verify` and a backup each scan on one goroutine.** At the rates above, 2 billion bookings take 1.5 to 3 hours each. Several ranges at once would need a scan cache for each, and a digest that does not depend on the order.
- **A cold read** took at most 28 to 32 µs by the profiles, if all of `ReadRecords` is charged to the device's reads. The target is 30, and nothing here changed that path.
