# Batched reads

## Problem

The [value log](value-log.md) finds a cold row with one disk read, and the target is 30 µs of CPU for it. One blocking `pread` alone costs 45 to 65 µs
on this virtual machine. Most of that is the thread's sleep and wake-up: a read makes 1.4 to 1.7 context switches, because Go's monitor thread also
wakes to take the processor from the blocked call. So reads must share a sleep, and the engine must have several to make at a time.

## Mechanisms

`BenchmarkReads` in `diskio` has them all. It reads at random, unaligned offsets of a 3,000 MiB file on ext4, from a memory control group of 300 MiB,
on four cores of Linux 7.3:

```sh
go test -c ./internal/storage/diskio
./diskio.test -test.run '^$' -test.bench Reads/none -read-file blocks -read-file-mib 3000   # creates the file
dd if=blocks iflag=nocache count=0
tools/peerbench/scripts/limit-memory.sh 300 ./diskio.test -test.run '^$' -test.bench Reads -test.benchtime 2560x -read-file blocks
```

The figures are µs of the whole process's CPU per read, which includes reclaim and io_uring's workers. They omit interrupts on other cores, and the host.
**The machine was busy, with a load average of 50 to 100 on 32 cores.** One case varied by a factor of two or three between rounds, so compare neighbors
in a column. Each cell has the medians of three rounds, for batches of 1, 4, 16 and 64.

| Every read misses | 1 KiB | 2 KiB | 4 KiB | p50 of a batch of 1 KiB reads, µs |
|---|---|---|---|---|
| `pread` | 54, 51, 55, 63 | 56, 62, 58, 53 | 55, 48, 78, 72 | 89, 329, 1533, 7558 |
| `RWF_NOWAIT`, then `pread` | 47, 19, 16, 14 | 67, 28, 18, 14 | 46, 22, 26, 20 | 82, 101, 276, 849 |
| `WILLNEED`, then `pread` backward | 52, 20, 15, 12 | 59, 27, 18, 14 | 53, 25, 22, 16 | 86, 107, 271, 823 |
| The same, forward | 54, 24, 14, 11 | 56, 25, 16, 12 | 48, 24, 20, 20 | 87, 110, 261, 674 |
| **`RWF_NOWAIT`, `WILLNEED`, `pread`** | 46, 20, 15, 13 | 63, 30, 17, 14 | 53, 24, 25, 21 | 85, 105, 229, 761 |
| `io_submit` with `RWF_NOWAIT`, then `pread` | 50, 19, 16, 12 | 59, 34, 20, 15 | 47, 35, 28, 25 | 87, 122, 380, 929 |
| io_uring | 51, 20, 18, 13 | 64, 35, 16, 14 | 51, 40, 26, 21 | 83, 125, 396, 1036 |
| `io_submit`, direct | 42, 18, 7, 7 | 52, 19, 9, 6 | 41, 37, 14, 11 | 77, 132, 276, 750 |
| io_uring, direct | 47, 18, 8, 8 | 57, 24, 8, 7 | 40, 20, 15, 9 | 80, 124, 259, 810 |
| `RWF_NOWAIT`, then `io_submit`, direct | 54, 27, 26, 19 | 73, 39, 24, 20 | 70, 57, 31, 27 | 93, 147, 560, 1612 |
| `cachestat`, then `pread` or `io_submit`, direct | 42, 15, 9, 9 | 58, 24, 9, 8 | 44, 32, 14, 15 | 75, 117, 286, 874 |

| A quarter miss | 1 KiB | 2 KiB | 4 KiB |
|---|---|---|---|
| `pread` | 11, 11, 9, 11 | 12, 14, 13, 30 | 35, 29, 26, 16 |
| `RWF_NOWAIT`, then `pread` | 16, 11, 6, 5 | 12, 13, 8, 11 | 33, 16, 14, 8 |
| `WILLNEED`, then `pread` backward | 13, 10, 6, 5 | 13, 12, 9, 10 | 29, 16, 13, 8 |
| The same, forward | 13, 12, 5, 6 | 14, 11, 9, 8 | 30, 16, 16, 9 |
| **`RWF_NOWAIT`, `WILLNEED`, `pread`** | 12, 12, 6, 6 | 12, 12, 10, 11 | 40, 18, 12, 8 |
| `io_submit` with `RWF_NOWAIT`, then `pread` | 12, 12, 7, 5 | 12, 13, 8, 11 | 35, 19, 12, 8 |
| io_uring | 11, 8, 6, 5 | 13, 12, 14, 11 | 24, 21, 10, 7 |
| `io_submit`, direct | 38, 15, 9, 6 | 40, 12, 9, 9 | 94, 24, 10, 8 |
| io_uring, direct | 40, 12, 6, 6 | 42, 14, 16, 12 | 83, 29, 12, 10 |
| `RWF_NOWAIT`, then `io_submit`, direct | 15, 10, 9, 5 | 17, 27, 15, 15 | 27, 22, 11, 9 |
| `cachestat`, then `pread` or `io_submit`, direct | 10, 11, 6, 4 | 13, 9, 10, 8 | 27, 18, 9, 6 |

| Every read hits; batches of 1 and 16; five rounds | 1 KiB | 4 KiB | 4 KiB on tmpfs |
|---|---|---|---|
| `pread` | 1.7, 1.5 | 2.5, 2.4 | 2.7, 2.2 |
| `readahead` for all but the last, then `pread` | 2.1, 1.8 | 2.5, 3.3 | 2.8, 2.7 |
| `RWF_NOWAIT`, `WILLNEED`, `pread` | 1.9, 1.8 | 2.7, 2.7 | 3.4, 3.2 |
| `io_submit` with `RWF_NOWAIT` | 2.8, 1.7 | 3.3, 2.4 | 3.2, 2.7 |
| `cachestat`, then `pread` | 2.4, 2.2 | 3.5, 3.3 | 3.3, 3.2 |
| io_uring | 2.3, 1.7 | 2.9, 2.3 | 26, 8.7 |
| Direct, with either interface; one round | | 45 to 50, 8.3 | |

- **The size of the batch matters more than the interface.** I expected io_uring and `io_submit` to win by submitting a batch with one notification of the
  device. Through the page cache, they are no cheaper than one system call per read. Reading backward gained nothing measurable either; it costs nothing, and stays.
- **The page cache costs 6 to 10 µs per miss,** and more for two pages than for one. That changed the value log's blocks.
- **`RWF_NOWAIT` is no probe on this kernel.** It starts the read that it refuses, so a direct read after it fetched 11.7 KiB instead of 4.5.
  Older kernels, from 5.9, start nothing. Only `cachestat` (Linux 6.5) or a mapping with `mincore` can choose between a cached and a direct read.
- **`readahead` alone** is the simplest, and `vfs.File` has it. But in 15 rounds with batches of 16, it raised a hit from 1.29 to 2.14 µs at 1 KiB, and from
  2.17 to 2.56 at 4 KiB. With `RWF_NOWAIT` first, a hit cost 1.33 and 2.29.

## Choice

`ReadBatch` tries `RWF_NOWAIT`, calls `readahead` for each miss, and then reads the misses with `File.ReadAt`. It needs no library, queue, aligned memory or second
descriptor, and no system call that a container's seccomp profile refuses. On tmpfs and FUSE, the first refusal ends the attempts for that batch.
On macOS the reads are serial. No older kernel was measured; the row `WILLNEED` shows what one would do.

Seven rounds of the result, beside the best alternative:

| Batches of 1, 4, 16 and 64 | `ReadBatch` | `cachestat`, then direct |
|---|---|---|
| Misses, 1 KiB | 59, 26, 17, 14 | 47, 19, 11, 9 |
| Misses, 2 KiB | 66, 27, 18, 14 | 54, 19, 10, 10 |
| Misses, 4 KiB in two pages | 66, 32, 21, 18 | 52, 21, 12, 10 |
| Misses, 4 KiB in one page | 45, 23, 15, 12 | |
| A quarter miss, 4 KiB | 18, 13, 9, 8 | 15, 12, 8, 6 |
| Hits, 4 KiB, batches of 1 and 16 | 2.3, 2.2; `pread` 2.4, 2.0 | |
| The same on tmpfs | 2.6, 2.6; `pread` 2.6, 2.3 | |

Direct reads would save about 5 µs of a miss, or 0.15 cores at 30,000 misses a second. But they never fill the page cache, so after a restart, data that fits in
memory would stay on the disk. That is the worse trade.

## Forming batches in the engine

A prefetch job had up to 8 reads of one request batch, and a hint job had 3. Both made them in series. Now each job calls `Store.GetRows` once, with up to
about 16 rows; 64 would save 3 µs more, and triple the wait. A job first reads every position and record, then the rows, and then the tombstones,
so each request keeps its order.

A request batch has only two or three cold rows. So the leader collects the rows of all streams while a row job runs, and starts the next job when that ends,
when 16 are collected, or after 0.5 ms. An idle leader waits for nothing. A request that memory serves reaches no worker, as before. Ranges, `AWAIT`, and reads with
`AFTER` or `AT` are not collected. The price is that a stuck row delays the others of its job.

Three nodes ran with `value_log`, 4 million rows (1.8 GB of store) and 700 to 750 MiB each, so at least 80% of these reads missed the page cache.
**They shared four saturated cores with the generators and with other programs,** so the CPU per row means more than the latencies do.
A temporary build measured the thread's CPU time inside `GetRows`, which omits the scheduler's work on other threads, and selected the variants.
Commas separate alternating runs of 12 s.

| 15,000 writes/s with uniform keys; about 5,500 cold rows/s | Rows per job | CPU per row, µs | Writes' p50, ms | p99, ms |
|---|---|---|---|---|
| In series, as before | 3.0, 2.4, 2.8 | 58, 48, 55 | 9.9, 6.0, 8.0 | 51, 28, 37 |
| One `GetRows` for each request batch | 3.4, 2.8, 2.6 | 42, 47, 42 | 10.0, 7.7, 6.6 | 36, 36, 28 |
| **Collected** | 4.1, 3.6, 5.1, 4.2 | 33, 35, 40, 40 | 6.3, 5.2, 9.7, 6.7 | 24, 28, 39, 26 |
| Hints, forced | 6.1, 5.9, 6.1 | 41, 39, 41 | 8.6, 6.5, 8.4 | 42, 28, 33 |

| 3,000 writes/s, and 30,000 uniform `GET`s/s in groups of 8 | Rows per job | CPU per row, µs | `GET`s/s served, thousands | Their p50, ms | Leader's cores |
|---|---|---|---|---|---|
| In series | 6.3, 6.4, 6.4 | 46, 41, 44 | 10, 13, 12 | Seconds | 1.7, 1.7, 1.8 |
| One `GetRows` for each request batch | 12, 11, 11 | 27, 25, 25 | 26, 30, 30 | 2,045, 6.8, 8.3 | 1.8, 2.0, 1.9 |
| **Collected** | 14, 14, 14, 15 | 26, 25, 25, 30 | 30, 30, 30, 25 | 8.3, 16, 6.6, 2,276 | -, 1.9, 1.9, 2.0 |
| Hints, forced | 13, 14, 13 | 25, 29, 27 | 30, 30, 30 | 12, 33, 16 | 1.1, 1.2, 1.2 |

- **At the main job's rate of cold reads, a row costs 25 to 30 µs and one page.** At a sixth of that rate the jobs are small, and it costs 33 to 40.
- Collecting gained about 7 µs at the low rate, and nothing measurable where the request batches were large already.
- In a profile at the high rate, `ReadBatch` took 75% of `GetRows`, the search for the block 6%, the checksum and copy 6%, and the record index 3%.

**Batching broke the estimate of the read load.** During hints, the leader read one request in 64 itself. Such a job had one row and took 0.66 to 0.88 ms,
against 0.15 to 0.21 ms per row in the jobs that it stood for, so hints would not have ended. The sample is now 16 consecutive requests in 1,024.
It then took 0.17 to 0.28 ms per row, against 0.10 to 0.31 without hints.

## Can the hints be deleted?

Not on this evidence. The leader's own reads cost about 0.75 cores more than asking for hints at 30,000 a second, and the cluster as a whole 0.3 less.
But the leader fell behind in one of four runs on these cores, and no run with hints did. Its jobs kept three to nine workers busy, mostly waiting for a core,
so the default limit of two would have turned hints on. At 5,500 rows/s, the default left them off.

Hints also remain the only relief for a store without the value log, and for rows too small for it. On a quiet machine, 30,000 rows/s in jobs of 0.4 ms
would occupy less than one worker; that is an estimate. Delete them once the value log is the default, and a run on separate machines at the full rate
shows no `read_hints_requested` event.
