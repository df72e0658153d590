# Store: a bounded steady state

## Problem

[Two long runs filled their disks](store-at-scale.md#a-long-run-filled-its-disks). `BenchmarkSteadyState` applies their write mix to one store, and reproduces that:
8.4 GB of rows grew to 21 GB and more. Over the whole run, fetching values for rewrites took 29% of the CPU. The disk had three other causes:

1. **Rewrites came in a wave, and freed nothing.** All key ranges reach a blob reference depth of 200 together. A flush's blob file spans many ranges, so it stays until the last is
   rewritten. Garbage reached 7 GB, and Pebble collects it only while no other compaction is due, by copying the same values again.
2. **The upper levels hid garbage.** An overwritten value counts as live until the new key reaches it. They held up to 70% as much as L6.
3. **One compaction ran at a time.** Pebble splits flushes by the size of the keys alone, so never. With random keys, L0 and the base level were one input. Goroutine dumps of
   replicas with a backlog showed 1.0 to 1.4 compactions, of four allowed, even with a smaller split size.

Pebble v2.1.7 is still the latest available release. It was not forked.

## Layouts at full scale

One run each, on its own VM with 4 vCPUs and 1,100 MiB including the page cache. Figures are per write, for the last four of nine intervals.

```
go test ./internal/storage/kvstore -run '^$' -bench SteadyState -benchtime 1x -timeout 1h -preload 12800000 \
    -buffer-mib 64 -cache-mib 40 -long-keys -cold-share 0.1 -read-period 8 -rate 120000 -writes 5000000 -intervals 9
```

| Layout | CPU, µs | Written, B | `pread`, KB | Read from the disk, KB | Peak store, GB | Debt, GB |
|---|---|---|---|---|---|---|
| Before | 11 to 23 | 670 to 1,060 | 2 to 21 | 0.7 to 2.5 | 17.5, 20.1, 21.4, 26.0 | 2.7 to 10.6 |
| Small upper levels, 8 KiB blocks, readahead, depth 250 | 17 to 22 | 780 to 1,080 | 13 to 25 | 1.2 to 2.1 | 14.0 to 17.0, rising | 5.7 to 8.7 |
| Values inline | 11 to 16 | 1,680 to 2,780 | 1.6 to 2.8 | 3.5 to 6.5 | 14.5 to 15.8 | 7.5 to 8.7 |
| The second, with values rewritten as they leave L0 (as 5e5e869) | 11 to 14 | 690 to 880 | 4.3 to 5.9 | 0.7 to 1.0 | 14.5 to 14.7 | 7.3 to 9.4 |
| **Also stable partitions (092734d)** | 13 to 16 | 870 to 970 | 4.3 to 4.8 | 0.9 to 1.1 | **13.2 to 13.6** | **2.8 to 3.8** |

The store's size is Pebble's figure, which can overstate: the disk had 25 GB. Block size and readahead were not measured by themselves.

**The price:** a young store now pays from the start what an old one paid in waves. The old layout took 7 to 9 µs and 400 to 520 bytes until its 200th flush.

Partitions cost a tenth more bytes, because L0 no longer grows while it waits. At a quarter of the scale and 300,000 writes/s, L0 had 36 to 95 sublevels without them and the store kept growing.
With them it had 19 to 28. But one interval fell to 108,000 writes/s: the load had left 54 sublevels, and the split keys changed with the workload.

## Scale models

On tmpfs, on a shared machine, with every size divided by 16. The rows take 0.53 GB. CPU times were too noisy to compare.

| Base level, multiplier, depth | Written, B | Peak, GB | |
|---|---|---|---|
| 16 buffers, 10, 200 (before; at 80,000/s, the others at 60,000) | 643 | 1.52 | |
| 8, 30, 200 | 1,053 | 1.04 | In the wave |
| 8, 30, 1,000 | 736 | 0.81 | Rejected: the run ends before its wave, as one of 30 minutes would |
| 8, 30, 10 | 1,416 | 0.91 | |
| 8, 10, 100, rewriting out of L0 | 898 | 0.99 | |
| **8, 30, random from 100 to 1,000, rewriting out of L0, partitions** | 1,010 to 1,090 | 0.78 to 0.91 | Equal to two hours at 90,000/s. Files level off at 2,900 |

Divided by 256, 8 million rows stand for 2 billion:

| | Written per loaded row | Store after the load | Written per update | `pread` per update | Store after 1.2 billion updates | Files |
|---|---|---|---|---|---|---|
| Before | 1,125 B | 0.84 TB | 1,240 to 1,700 B | 11 to 18 KB | 1.04 TB, rising | 10,400 |
| Now | 1,261 B | 0.68 TB | 1,380 to 1,770 B | 5 to 10 KB | 0.95 TB, level | 16,300, rising |

There, the model's flushes wrote 3.6 GB, L4 6.4, L5 3.7 and L6 3.8: a write amplification of 4.9. Its CPU per update was 30 to 46 µs, and still rising with the bytes at the end,
against 28 to 34 before. That model overstates CPU about twice, but it shrinks the blob files' indexes, which each rewritten value reads. Files of half the size gave 33,000 to 54,000 of them.

## Three sizes

`BenchmarkStore` as [before](store-at-scale.md#three-sizes-on-a-disk), with `-writes 15000000 -rate 150000 -cache-mib 192`, on VMs with 4 vCPUs and 3 GiB. [The results](measurement-log.md#earlier-more-data-than-memory) have the table.
The loaded rows span 30 times, but the writes insert too, so the stores ended with 8.8, 17 and 57 million. The largest run's VM lost a fifth of its CPU time to steal.

## The replicas' pressure

A confirmation carries the store's pressure in unused flag bits, so no format changes. The leader's debt includes the lowest pressure that a live majority does not exceed.
A minority therefore slows nothing: it falls behind, and stops at its reserve. A leader whose store alone has throttled for 10 s counts as slow, and placement moves it.
The disk's part of the pressure now ends at the reserve instead of at 0 bytes. Both rules have directed simulator tests; neither was provoked on real machines.

## Two cluster trials missed 90,000 writes/s

Data nodes had 6 vCPUs and 900 MiB, and lost up to 2.8 cores to steal.

| Data nodes | Commit | Rows | Served | Store |
|---|---|---|---|---|
| 4, for 70 s | 5e5e869 | 9.5 GB | 35,000 to 50,000/s | 9.5 to 13 GB |
| 5, for 6 minutes | 3ebdb33 | 8.3 to 9 GB | 88,000/s for 40 s, then 43,000 to 70,000 | 12 to 14 GB; 15 on the two with most steal |

One replica stayed at a pressure of 1 while the cluster served 88,000/s. Replicas took 2.8 to 3.4 cores at that rate. A wiped node copied at 63 MB/s, and the trial ended first.

Cold reads were the limit: 0.39 per write, on three or four replicas that made 8,000 a second each. I first blamed the disks, but they answered in 0.2 ms. Most readers stood at the
block cache's locks, probably behind a holder that waited for a Go processor, which a blocked `pread` keeps for a while. One store on 8 vCPUs, with 90,000 writes/s, in four alternating rounds:

| | Cold reads per second, at most | p99 of three reads, at 6,000/s |
|---|---|---|
| `GOMAXPROCS=8` | 15,700, 10,600, 15,000, 19,000 | 63, 14, 13, 11 ms |
| The same with 12 readers instead of 64 | 9,000, 8,200, 11,800, 16,700 | |
| `GOMAXPROCS=24` | 16,200, 17,400, 20,600, 26,400 | 22, 4, 5, 8 ms |

Not adopted: more processors [cost CPU with small data](thread-wakeups.md), and no leader was measured. The second and fourth rounds had 32 cache shards instead of 4, with no clear gain.
The first began with 40 sublevels in L0.

A version stored beside the key was not built. The value is a third of a cold read's CPU, and by the workload's mix about half of those reads need only the version. That saves
an estimated 0.1 cores per replica, while a second key per row would double the keys that every node compacts.
