# Scans of the value log

## Problem

A scan in key order was 3.7 times slower with [the value log](value-log.md) than with blob files. Each row cost a system call, and a checksum of its whole block.
Backups, exports, digests and `verify` pay that.

## Options

| Option | Verdict |
|---|---|
| A version and a checksum beside each pointer | Not built. They add about 14 bytes to an entry of 35 to 55, which compactions rewrite about eight times, and keys are already half of the bytes written. A full backup and an export would gain nothing. A digest would need a second definition, and would no longer read the rows |
| Larger batches, sorted by ID | Not built. A batch must hold several rows of each of thousands of runs to share a read, which is tens of megabytes, and an exported page has 256 KiB |
| A digest that sums the hashes of rows, in the order of the files | Not built. It helps only digests, and must still be comparable with a node of 0.4.0 |
| **Keep the current block of each sorted run** | Chosen. It helps every scan, and changes no format |

A drain writes its rows in key order, so a scan reads each run sequentially, only interleaved with all others. The cache finds the runs without knowing them:
a block replaces its predecessor in the same set. Finding a predecessor also starts readahead.

A scan now also says how many rows or bytes it expects. A range of 100 rows used to take six rounds of 2, 4, ... 64 reads, which were 126 in all. It now takes two rounds of 101.

## Measurements

`BenchmarkSteadyState` on a quiet machine, alternating with 6bf27cc5; one goroutine scans a million rows after the writes. Three runs each.

| | Before | After | Blob files |
|---|---|---|---|
| From the disk, 6.5 million rows in 480 MiB of memory: thousand rows/s | 189 to 196 | 469 to 565 | |
| Its CPU for each row, µs | 5.1 to 6.2 | 1.8 to 2.7 | |
| From tmpfs, 3.2 million rows: thousand rows/s | 331 to 369 | 549 to 697 | 1,026, after fewer writes |
| A range of 100 rows from the disk, ms | 2.2 to 2.5 | 2.0 to 2.5 | |

- **A short range gained nothing measurable.** It is 100 random reads, and this disk serves about 50,000 a second however they are batched. Only a layout in key order would change that.
- **The cache must have a page for each run.** With 12,000 drains and 4,096 pages, a scan was as slow as before. So its size follows the index's, and is 500 MB at 2 billion rows: room for 120,000 runs.
  A store that received random keys slowly for years, and never replaced them, has more. Rewriting such rows in key order, as [the conversion](value-log-conversion.md) does, would fix that, and is not built.
- **Thousands of files cost more than the table shows.** With 4,700 files and a cache that was large enough, a scan made 140,000 rows/s at 6.3 µs each, on saturated cores.
  A quarter of that opened files, of which 833 could stay open; much of the rest looked like misses of the CPU's caches. I have no quiet run of that case.
