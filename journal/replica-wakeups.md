# What a replica spends on a write, and where a frame waits

**Problem.** Nine nodes handle every write, so they took 110 of the main job's 160 µs. The aim was 6 µs on a replica, and a commit well under 1 ms after its frame is cut.
[The last attempt](log-write-without-wakeup.md) could not tell its options apart, because each run had another machine and other steal.

## Method

A temporary build switched between variants every 400 ms, by the wall clock, in all processes of one cluster. A script read each process's CPU clock and thread switches at those times.
So the variants share the machine, its steal and the store's state, and eight fit in one run of 45 s. The same build recorded when each frame passed each step on each node, and when background tasks ran.

Unless stated, figures are from a 32-core virtual machine that ran nothing else, with under 1% steal: nine nodes and six routers on tmpfs, 60,000 connections and 90,000 writes/s.
A variant's CPU is the median of its slots, so it omits most background work, and differences below 0.5 µs on a replica or 3 µs on the leader are noise. Two further runs had 21 to 44% steal, and rank nothing.

## A replica's CPU

`perf` with kernel time at b9fcb874, over 19 s with 1 million bookings. The profiler adds a little. A frame had about 60 writes, or 24 KB.

| Stage | µs a write | Least | How the least is counted |
|---|---|---|---|
| The scheduler, and the wake-up of the log's worker | 1.7 | 0.4 | One thread switch for each frame, at 22 µs |
| The runtime's monitor thread | 0.8 | 0 | |
| Receive: the system call, a buffer, a copy and two checksums | 1.0 | 0.3 | The system call alone |
| The loop's two passes | 0.4 | 0.1 | The same passes at the peak, where frames are large |
| The log's write: a copy, a checksum and the system call | 0.3 | 0.15 | The system call alone |
| The confirmation | 0.4 | 0.3 | The system call, which on loopback also wakes the leader |
| Apply: decoding 0.2, the write buffer 0.4, the request index 0.2 | 0.9 | 0.4 | One copy, and two overlapped cache misses |
| The drain: sorting, Pebble's batch, the filter and the record index | 0.9 | 0.4 | One copy and three overlapped misses, for the half of the writes that are not overwritten |
| The value log's writes | 1.15 | 0.12 | What they took in a later run, in memory that the machine had probably used before |
| Pebble's flush | 0.5 | 0.5 | [Pebble's cost for a key](value-log-steady-state.md#cpu) |
| Scans: the growth of the record index 0.65, the census 0.3 | 1.0 | 0.2 | A store that no longer grows |
| All, with 0.4 of smaller items | 9.5 | 2.9 | |

**Half is paid for each frame, whatever its size,** and copies and checksums are under 0.3 µs in all. Writing a row to both the log and the value log costs 0.12 µs in memory that is already backed.
The rest of that row is this virtual machine's first use of a page, which no format avoids.

## Each change by itself

| Variant | A replica, µs | Its thread switches a second | The leader, µs | A replica at 1,000 writes/s, µs | The leader there | Kept |
|---|---|---|---|---|---|---|
| None | 7.85 | 7,170 | 41.4 | 316 | 1,640 | |
| **The monitor thread never sleeps** | 6.8 | 4,560 | 41.8 | 246 | 1,440 | Yes |
| And the log's write starts [without a wake-up](log-write-without-wakeup.md) | 7.4 | 2,910 | 44.6 | 219 | 1,420 | No |
| And instead one goroutine writes all copies of a frame | 7.0 | 3,820 | 43.0 | 250 | 1,390 | No |
| The same with two goroutines | 6.3 | 4,290 | 43.4 | 237 | 1,380 | No |
| The same with one, and one copy from the loop instead of two | 6.7 | 4,030 | 39.2 | 237 | 1,340 | No |
| And instead a loop that was idle writes all copies | 6.3 | 4,220 | 41.3 | 241 | 1,290 | No |
| One goroutine, and frames every 1 ms instead of 0.5 | 5.6 | 3,150 | 33.0 | | | No: it is the trade of [`batch_interval`](batching-rule.md) |

### The monitor thread

The Go runtime's monitor thread sleeps while no goroutine runs, and the next blocking system call wakes it. It then polls every 20 µs until the process is idle again. A replica is idle between any two frames,
so each log write cost a wake-up and two or more polls. A process that is never idle does not pay that, because the period grows to 10 ms.

| Way to avoid it | Verdict |
|---|---|
| Write the log with a raw system call | Not built. A stalled disk would block the next garbage collection, and with it the whole node |
| `io_uring` | Not built. A synced write goes to a kernel thread on most file systems, which is another wake-up, and many systems disable it |
| A goroutine that stays in a system call | Not built. It holds a processor, which a saturated node needs, and must enter the scheduler every 10 ms |
| **`GODEBUG=schedtrace=2147483647`** | Chosen. The runtime skips that sleep while a scheduler trace is set. The price is one line on standard error every 25 days |

A program cannot set that variable for itself, except by executing itself again. So the systemd unit and `quorate dev` set it. If a later Go changes this, only the gain is lost.

I expected a cost with few processors, because one that blocks in a system call is now taken over only after 10 to 20 ms. Three nodes on a real disk at 1,000 writes/s, on a shared machine, showed none:

| `GOMAXPROCS` | A replica, µs: before; after | p50, ms | p99 of the median 100 ms |
|---|---|---|---|
| 8 | 336; 279 | 1.84; 1.63 | 4.2; 3.6 |
| 2 | 326; 250 | 1.79; 1.51 | 4.4; 3.4 |

An idle replica took 8.1 to 10.3% of a core before, and 4.8 to 7.6% after, in two pairs of runs on a busy machine.

**With a slow disk the cost exists, below four processors.** The fault `slow-disk` sleeps in Go and holds no processor, so no test had shown it. A temporary build made it block in a system call, as a sync does.
Three nodes on five shared cores took 1,000 writes/s under `majority` for 4 s. The runs alternated. Times are in ms, without the setting and then with it.

| `GOMAXPROCS` | Every write to a disk takes 2 ms: p50 | p99 | Those of the leader take 500 ms: p99 | Its longest write gap |
|---|---|---|---|---|
| 1, four runs | 5.4, 20.2, 4.4, 4.5; **11.5, 21.8, 22.0, 21.5** | 22, 51, 17, 21; 37, 56, 57, 57 | 47, 60, 24, 29; 32, 29, 87, 54 | 43; 48 |
| 2, four runs | 4.2 to 4.4; 4.4 to 4.9 | 7.7, 8.8, 9.2, 6.9; **11.1, 13.1, 11.6, 11.9** | 3.7, 8.1, 8.8, 9.1; **16, 13, 16, 12** | 22; 21 |
| 4, three runs | 4.2 to 4.4; 4.2 to 4.7 | 7.1, 7.4, 7.0; 6.7, 8.0, 6.9 | 4.9, 2.3, 6.7; 2.1, 6.7, 6.6 | 10; 8 |

No request failed in any run. A further set in which the store's reads blocked too had the same pattern with two and four processors. A blocked processor is taken over within 20 ms, which is far below a lease,
and any busy Go process behaves that way without the setting.

The gain is above the noise. In alternated runs of the main job with under 4% steal, all servers took 133 and 141 µs a write with the setting, and 143, 146 and 149 without. So it stays, and the deployment guide omits it below four cores.

### Prefetches

The store overlapped its cache misses with loops of ordinary loads. Those stay in the processor's reorder buffer until they complete, so only a few keys were in flight. With the prefetch instruction,
`BenchmarkStore/booking` took 2.27 µs a write against 2.64, side by side on a busy machine. Nearly all of that is the record index, whose inserts fell from 1.85 to 0.7 s.
Starting the loads of the write buffer's index and records earlier gained nothing. Neither did receiving a frame into a buffer that is not cleared first.

## From a frame's cut to its confirmations

Medians in µs, with the monitor thread's change. The first and the last replica are those of each frame.

| Step | 1,000 writes/s: first | Last | 90,000 writes/s: first | Last |
|---|---|---|---|---|
| The leader encodes the frame and reaches this link | 27 | 88 | 63 | 99 |
| Until the replica has read it | 74 | 265 | 139 | 684 |
| Until the log's worker starts | 31 | 43 | 39 | 69 |
| The write | 8 | 10 | 15 | 21 |
| Until the confirmation is sent | 2 | 3 | 3 | 5 |
| Until the leader has read it | 79 | 112 | 82 | 121 |
| Until its loop handles it | 3 | 11 | 46 | 83 |
| **The whole frame:** p50; p99 | | 650; 1,660 | | 1,370; 8,060 |

The nearest replica answers in 0.23 to 0.39 ms, of which two wake-ups of an idle virtual processor are 0.15. The last waits for eight sends, which take 35 µs each on loopback because each runs the receiver's network stack,
and then for the slowest of eight wake-ups. No way of dividing the sends among threads changed the whole by more than 0.15 ms, and none improved it under load.
The commit "Write a frame's copies from one goroutine" has the shared writer, and the next one removes it.

## The slowest frames

In the slowest 5% of frames, the last replica reads the frame 4 to 5 ms after it was sent, and every other step takes under 0.7 ms. So that replica's reader does not run. These tasks were active on it:

| Task | Of all frames, % | Of the slowest 1% |
|---|---|---|
| **Pebble's flush** | 6 | 61 |
| Go's garbage collection | 1 | 12 |
| The growth of the record index, which starts with a flush | 9 | 27 |
| Apply | 17 | 21 |
| The drain | 19 | 20 |
| The census | 20 | 11 |

The nodes already flush at different times. For a rule that needs all nine, that makes more frames slow, not fewer. So the task itself must stop delaying the reader.
The drain and the census compute for longer than the flush, and do no harm. Both run on [a thread that others preempt](thread-wakeups.md#a-drain-beside-a-light-load), and the flush does not.
It also hands each block of 8 KiB to a second goroutine over an unbuffered channel, so it moves among the threads that poll the network. The delay equals this kernel's tick of 4 ms, which suggests a wait in its run queue.

**This is not fixed.** A build chose one of five treatments for each flush. Its run had 22% steal, so it cannot rank their effect on frames, and shows only their cost:

| The flush | Its mean duration, ms |
|---|---|
| As it is | 545 |
| Calls `runtime.Gosched` for each block | 557 |
| Calls `sched_yield` for each block | 696 |
| Is bound to a batch thread from Pebble's `FlushBegin` | 909 |
| The same, and so is the goroutine that writes its blocks | 1,463 |

A repetition without steal, one run of 45 s, did not confirm the flush as the main cause. It was active for 10% of the slowest frames, against 8% of all. These shares of the frames took a replica over 2 ms:

| The replica was in | Frames | Over 2 ms, % |
|---|---|---|
| No background work | 89,722 | 0.6 |
| The flush as it is; with `Gosched`; with `sched_yield` | 1,025; 739; 1,446 | 1.5; 1.6; 1.0 |
| The flush on a batch thread; with its writer too | 849; 3,037 | 0.2; 0.5 |
| The drain; the index's growth | 13,038; 2,292 | 1.6; 1.5 |
| Garbage collection | 167 | 8.4 |

A batch thread removes the flush's excess and makes it two to three times as long. That excess is about a dozen of the 1,000 slow frames here, though four fifths of the flushes were treated, so it was not adopted. Two more runs had 27 and 33% steal.

In the same sandbox, one pair of 15 s without steal gave p50; p99 of 6.1; 19.5 ms and 145 µs with `batch_interval` at its default, and 5.7; 16.0 and 115 µs with 1 ms. A second run of the default gave 4.8; 14.5 and 122 µs, and the other three had 20% steal or more.
The default's own range is as large as the difference, so it stays.

## The peak

Nine nodes with 9,000 direct clients served 200,000 writes/s, and release 0.4.0 served 181,000 on the same machine with 5% steal; one run each. So there is no sign of a regression.
A write then takes 114 µs in the servers and 27 in the generators, so 32 cores allow 227,000. The target of 330,000 needs 97 µs in all.
The generators and the clients' side of the nodes (sockets, parsing and compression) take 27 and 42 of those. That would leave 28 for the leader's work, nine logs and nine stores, and the stores alone took 26 in that run.
