# Background I/O

## Problem

On tmpfs, p99 was a third of that on the disk, and [the cause was unknown](one-machine.md). The disk is one virtio device with a single queue, a
write-back cache and no FUA, under ext4 with `discard` and without a journal. Figures are rough unless they come from the quiet machine.

## What makes a sync slow

A probe made a 4 KiB synced write every 2 ms beside the main job at 90,000/s, and read the device's counters around each. Nearly every sync of 8 to
20 ms had 5 to 24 MB written during it. **The device is a queue of about 1.2 GB/s, and a sync waits about 1 ms for each MB ahead of it.** In seconds
with 0.9 to 1.2 GB written, the probe's median was 2.5 to 8 ms.

Then without a database: nine writers of 60 KiB each 2 ms, each beside one background load of 30 MB/s. Sync times in ms, on an idle machine, 2 s each:

| Load | p50 | p99 | Maximum |
|---|---|---|---|
| One writer alone | 0.30 | 0.67 | 2.9 |
| Nine, without syncs | 0.46 | 0.74 | 5.9 |
| Nine | 0.78 | 1.28 | 4.7 |
| And a stamp file synced each 100 ms | 0.76 | 1.43 | 5.4 |
| Into allocated blocks that were never written | 0.99 | 1.47 | 6.9 |
| And 32 MiB files through the page cache, synced at the end | 0.80 | 4.69 | 58 |
| And those files with early writeback, as Pebble does | 0.83 | 5.16 | 13 |
| And those files at an even rate | 0.87 | 1.70 | 4.1 |
| The same, and each file deleted | 0.84 | 6.52 | 27 |
| Nine writers of four times the bytes (1.1 GB/s) | 1.54 | 9.51 | 39 |

So bursts and discards matter. The stamps and the cache flush, about 0.1 ms alone, do not. The scrubber's reads were too few to show. I had believed that
`log_retention=256MiB` avoids zero-fill in the benchmarks. But a log is trimmed only after a flush, and its segments double, so a short run still fills.

## The budget

| Option | Verdict |
|---|---|
| A rate in bytes | Not built. No value is right for both a network volume and NVMe, and nine nodes share this disk |
| One step in flight for each node, without pauses | p99 9.3 ms, and 26 ms until all nine have a frame. Nine steps are still 2 MB ahead of each request of a sync |
| **A pause of three times each step's duration** | 6.1 and 13 ms, against 5.1 and 10 without background load, and 5.7 and 180 with Pebble's writeback |
| Pauses of once or seven times; steps of 128 KiB or 1 MiB | 11 to 15 ms until all nine have a frame: equal within noise |
| One clock of debt for all tasks | Not built. A backup's long steps would starve a flush. Each task pays for its own, times the number of active ones |

These ran on a busy machine. Deleting each file at once gave 20 ms until all nine had a frame; truncating it in steps of 1 or 4 MiB gave 9 and 13 ms.
A truncation would destroy a checkpoint's hard link, so only the last link is freed in steps. The scrubber ignores an error in a file that is gone.

On the quiet machine, at 90,000/s, the commit that added the budget against its parent, alternated:

| | p50 ms | p99 ms | Strict receipts | Steal |
|---|---|---|---|---|
| Before | 14, 24, 24 | 199, 86, 70 | 88, 83, 81% | 0.2, 12, 12% |
| After | 11, 12, 13 | 34, 45, 47 | 100, 99.8, 99.7% | 2, 3, 3% |

That includes the change to zero-fill below; the two were not measured apart. The steal follows the commit, so it is probably the host's work for the disk.

**The cost.** A store that applies as fast as it can, with a final flush, made 331,000 `booking` writes/s with the budget and 539,000 and 544,000
without, in a run of 3 million. No apply took over 23 ms in either, and nothing stalled: the difference is probably the paced final flush, for which a
checkpoint waits too. Over 14 million it made 607,000 against 678,000, with no debt at the end, but one apply waited 243 ms against 17 (one run each).

## Zero-fill

The first version gave zeros only what appends leave of 25 MiB/s, since a block that was never written costs a sync just 0.2 ms here. That was fitted to a
file system without a journal. On ext4 with one, on a loop device, such syncs took 5.7 and 6.9 ms against 0.6 and 1.5 for overwrites.

So the filler writes 64 blocks twice. A vote of single pairs failed under load: 6 and 8 of 16 without a journal, 10 and 13 with one. The ratio of the
minimums was 1.5 to 2.0 without, and 3.2 to 5.5 with, at a load average of 67. Above 2.5 the zeros keep ahead of the appends, within the budget. A growing
log of 32 MB/s then had a median sync of 0.6 to 1.7 ms with the journal, and 0.6 to 0.8 ms without. XFS was not measured.

With the default `log_retention`, the device wrote 615 and 568 MB/s beside the main job, against 614 and 553 with 256 MiB. The probe's p99 was 4.4 and 4.5 ms,
against 5.5 and 5.3. The clients' latency in those runs was the busy machine's, and the comparison on the quiet one was lost to 30 to 50% steal.

## What remains

At 90,000/s the nine logs write about 270 MB/s, and all files about 550. At 250,000/s that would be 1.5 GB/s, which is more than this device takes.

## The same traffic without a database

`diskbench -steady` syncs 72 KiB each 2 ms on nine logs, beside nine even store writers of 33 MB/s. Times until all nine have a frame, in ms; one run of 20 s each, on a shared machine:

| Stores | p50 | p99 | Worst second's p99 |
|---|---|---|---|
| None | 1.4 | 8.6 | 40 |
| Overwriting | 1.6 | 4.6 | 8 |
| Growing | 1.4 | 5.5 | 14 |

The worst run had no store writes, so other work decided it. The disk carries these bytes for 20 s. Deletions, and 90 s on a quiet machine, were not run, so the cause of the long runs' stalls is still unknown.
