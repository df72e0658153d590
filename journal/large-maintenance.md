# Rebuilds, backups and `verify` of a large store

## Problem

[On the largest store](dense-indexes.md#the-largest-store), a rebuild raised the source's typical p99 from 11 to 42 ms, and a backup and `verify` had not finished after 256 s.
`run-maintenance.sh` now repeats those steps. "Typical" below is the median p99 of the 100 ms intervals. The script's load pauses for about a second between its runs.

## The rebuild's tail is the kernel's readahead

A file's check read it in paced steps of 256 KiB, but with `POSIX_FADV_SEQUENTIAL`. This disk has a `read_ahead_kb` of 8,192, so the kernel could queue 16 MiB at once, whatever the pauses.
At 430 MB/s that is 39 ms, about what the p99 had gained. The reads of chunks, scrubs and the value log's collections had the same readahead.

A probe synced 64 KiB each millisecond beside one reader of up to 500 MB/s. Two rounds of 2 s on a shared disk; the second was busier:

| Readahead | MB/s | p99 of a sync, ms |
|---|---|---|
| No reader | | 2.8, 3.0 |
| The kernel's, sequential | 500, 499 | 4.5, 19.4 |
| The kernel's, default | 500, 500 | 3.9, 10.3 |
| None | 463, 258 | 3.3, 40.1 |
| **One step ahead** | 500, 491 | 3.0, 6.1 |
| Three steps | 500, 500 | 2.9, 9.8 |
| Seven steps | 500, 475 | 4.5, 20.2 |

So a paced file now does its own readahead, of one step, or 1 MiB while its task is not paced. The log's scrub reads directly, and gets none. Chunks are read one at a time, without readahead.
Not built: chunks that wait for the check, which reads a table out of order, and whose pauses the target would take for a queue.

| Rebuild | Before: MB/s; typical p99, ms | After |
|---|---|---|
| 3.9 GB in 1,000 MiB at 5,000 writes/s, everything on four busy cores; two alternating runs | 342 and 353; 58 and 50 | 240 and 239; 21.5 and 21.2 |
| 19 GB in 1,900 MiB on the same cores; 5.9 ms without a rebuild | | 329 until the install; 15.1 |
| 4 to 5 GB in 1,500 MiB at 60,000 writes/s on two quiet machines; one run each | 347; 33.8 | 247, or 330 until the install; 17.9 |

Without a rebuild, the first quiet machine had 11.1 ms. The second had 23.3 directly after its preload, which is no baseline.

**The p99 fell by half or more, and the rate by three tenths. The target of 1.25 times at 400 MB/s is not met.** The pauses now hold the reads back, which they never did. The rates include the catch-up unless stated.

## Scans are bound by the CPU

**A wrong guess:** random reads. `verify` read 8.7 GB for a store of 8.0 GB in 700 MiB, and a backup 8.0, so [the scan cache](value-log-scans.md) works. The disk delivers 0.8 to 1.2 GB/s sequentially.

| On four busy cores, 9.6 million rows | Time | Where it went |
|---|---|---|
| `verify` | 68 s, or 127 MB/s | 51 s of CPU on one goroutine. Records took 72%, and two thirds of that was the kernel's: a readahead of 32 KiB, and a call for each block |
| `backup --rate 0` | 90 s | 84 s of CPU in the node and 74 in the command, mostly for Zstandard. Each of the four ranges alternated between the two |

| Option | Verdict |
|---|---|
| A digest that sums the hashes of key ranges | Not built. It could not be compared with that of 0.4.0 |
| Adjacent pages on several goroutines | Not built. They would replace each other's blocks in the scan cache |
| Windows of 128 KiB | Not built. A small node has no page cache for that many bytes of each run |
| Each batch of a digest split by record ID, over four goroutines | **Built in ca9fdf0b, and removed.** A run stayed with one goroutine, and the digest was the same. The large store took 56 s instead of 68, with 67 s of CPU. But 2 million mostly cached rows took 8.7 and 9.7 s against 6.7 to 8.0. On a quiet machine beside 60,000 writes/s, 5 million rows had not finished after about 21 s; one goroutine takes 30.7 s for 6.5 million |
| A backup compresses two pages of a range while it fetches the next | **Built in 3a6c9ca3, and removed.** 14.8 and 21.5 s against 18.3 to 19.9, on four cores that both processes already filled. It has no run on more cores, where it should gain |

So scans are as fast as before. A batch is about a millisecond of work, which may be too little to hand over. Overlapping the keys, the records and the hash of successive pages was not tried.

## The largest runs

| | 19 GB in 1,900 MiB, at 5,000 writes/s on four busy cores | 49 to 57 GB in 4,800 MiB, at 60,000 writes/s on 32 cores |
|---|---|---|
| Typical p99 without maintenance | 5.9 ms | 14.2 ms, under 3.7% steal |
| `kill -9`, until the first write; until the indexes are loaded | 0.6 s; 12 s | 1.3 s; 92 s under **22% steal, with 1.1 million failed writes** |
| Rebuild, until the install | 58 s | 230 s, or about 240 MB/s, under heavy steal |
| Backup and `verify` together | 222 and 205 s for 24 million rows, at a typical p99 of 10.4 ms | **Not run** |

Both had the two removed changes. The second run reached its time limit before the new node was removed. The source then waited for that node, as it must, and served no backup. Its rebuild's p99 was lost too.

A third run, at 110574ef, finished both together on a store of 49.1 GB with 62.5 million rows, in 4,800 MiB. It took 20,000 writes/s on 15 cores that other tests shared, with 0.5% steal.
The backup wrote 43.3 GB in 446 s, and `verify` took 530 s. No write failed, and the typical p99 was 13.1 ms, against 14.2 directly after the preload. At that rate, 2 billion rows take about 5 hours.

The script first added a voting node, and every local rebuild ended in refusals, before these changes too. That is F780. The script now adds a read replica.

## Three nodes in 700 MiB, again

`run-large.sh` with six routers and 18 million rows on a quiet machine, after the changes above and [those to the heap](dense-indexes.md#following-the-bottleneck). As before, the third node used tmpfs, outside a memory limit.
One run of 20 s each, with a switchover, and 0.2 to 0.6% steal. Which change gained what is unknown.

| Offered writes/s | p50; p99, ms | Before |
|---|---|---|
| 90,000 with 200,000 rows | 5.9; 15.5 | 5.5; 15.0 |
| 90,000 | 6.6; 18.2, which is **1.17 times** | 6.8; 22.0 |
| 150,000 | 12.2; 41.0, none refused | 130,000 was the highest |
| 180,000 | 129,000/s served, and 1.1 million refused | 135,000/s served |

At 180,000, `majority` took 15 ms and `prefetch` 12, against 2.5 and 0.5 at 150,000. I have no profile that separates the shared disk from the heap.

**[The permits of ranges](bugs/f715-ranges-over-large-rows-outside-the-budget.md) did not delay the prefetch.** One node with a budget of 700 MiB took 3,000 writes/s beside 300 connections that read ranges over rows of 1 MB, from the page cache.
With its 14 permits, `prefetch` had a mean of 0.11 to 0.45 ms and the writes a p99 of 38 to 43. With 64, they were 0.31 to 0.44 and 32 to 43; three alternating runs on four busy cores. Ranges that wait for the disk were not tried.

## Where 1,380 bytes for a write go

One node took 44,000 writes/s for 330 s, with 3 million rows and a write buffer of 4 MiB: the ratio of [the 30-minute run](thirty-minutes.md#with-the-value-log). A temporary counter split its last 210 s by the kind of file.

| Bytes for a write | |
|---|---|
| Appends to the value log | 311 |
| Collection | 226, and 314 in the last minute |
| Pebble's flushes | 86 |
| Pebble's compactions | 573 |
| All | 1,196 |

**Pebble writes over half, and the store would miss 900 without any collection.** Its compactions rewrite each flushed byte 6.7 times. The run was not steady, and collection was still growing, which may explain the rest.
Nothing cheap is left: [the levels are tuned](value-log.md#pebbles-levels), and more garbage costs disk space. A larger write buffer for each row lowers it, but 2 billion rows have a smaller one.
