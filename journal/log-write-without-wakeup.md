# Where the nodes' CPU goes, and a log write without a wake-up

**Problem.** At 90,000 writes/s the cluster takes 145 µs of CPU a write, with a p50 of 4.8 ms and a p99 of 13. The aims are 115 µs, 4 ms and 10 ms. They are **still missed**, and nothing here was kept.

## Profiles

Nine nodes and six routers on tmpfs, 300,000 bookings and 60,000 connections, in runs of 10 s on a 32-core machine that ran nothing else. By their own accounts the processes sum to 160 µs.

| Process | µs a write | On a saturated cluster of three | The largest parts |
|---|---|---|---|
| Six routers | 61 | 31 | Not profiled |
| The leader | 40 | 16 | Its loop 21%, preparation 16%, the scheduler 14%, sending frames 13%, the store's writes 11%, writing replies 6% |
| Each of eight replicas | 7.3 | 4.4 | The drain 14%, the scheduler 13%, apply 12%, a rebuild of the row filter 11%, waking threads 11%, compaction 8%, the log's write 6%, confirmations 5% |

The third column is the roofline of this design: with large batches, the same code would take 31 + 16 + 8 × 4.4 = 82 µs. Its clients also pipeline, which the main job's do not, so that understates the routers.
On the nodes alone, 47 µs are what each frame, batch and reply costs whatever its size. A replica spends about 130 µs on each frame of 45 writes in that way. The scrub did not appear.
Page faults were 9% of a replica and 3% of the leader, in processes whose heaps were still growing.

**The leader's loop is 75% busy at this rate,** or 8 µs a write against 3 when it is saturated. It runs on whichever thread brings an event, and makes system calls.

The mean stages are, in ms: `gateway_queue` 0.22, `network` 0.54, `leader_inbox` 0.25, `frame` 0.24, `majority` 0.82, `rule` 0.65, `reply_queue` 0.35, and 1.3 outside the servers' stages.
Each is one or more wake-ups of an idle virtual processor, and none is large. In the slowest 1%, a connection's earlier requests are 4.8 ms.

## Options

All rows but the last have the [sequencer's prefetches](sequencer-cache-misses.md). Steal was 2 to 5%, which decides the p99.

| Variant | A replica, µs | The leader | All | Loop busy | p50; p99, ms |
|---|---|---|---|---|---|
| None | 7.3; 9.2 in a disturbed run | 41, 41 | 152, 164 | 74%, 70% | 5.5, 7.2; 15, 41 |
| The reader writes the log itself | 6.4, 6.6 | 41, 41 | 141, 143 | 75%, 75% | 5.5, 5.5; 21, 22 |
| A busy loop stays on one goroutine, spins for 0.2 ms and writes to no socket | 7.8, 7.7 | 47, 47 | 166, 166 | 61%, 60% | 5.4, 5.3; 15, 17 |
| The last two together | 6.5, 7.1 | 45, 47 | 153, 160 | 59%, 62% | 5.7, 5.7; 49, 18 |
| A busy loop writes to no socket | 7.7 | 41 | 152 | 69% | 5.7; 18 |
| Huge pages for the heap | 7.3 | 39 | 144 | 74% | 5.0; 17 |
| `GOMAXPROCS=4`, on another machine with 1% steal | 8.0 against 7.4 | 34 against 40 | 149 against 145 | 75% | 4.7; 19 |

I expected spinning to remove half a millisecond, because three stages wait for the loop. It took 0.25 ms from `leader_inbox`, `prefetch` and `majority`, but `rule` grew by 0.14, and it cost 14 µs.

**Only the first option gains: about 7 µs.** It is unsafe, because a stalled disk would stop the reader, and with it the frames that this replica relays. The commit "Start a prompt log write without waking a thread" has a safe form.
The reader raises an `eventfd`, which wakes no thread unless one is polling, and its own thread then finds the write. It does so only after a write that took under 0.2 ms.

Its runs on the quiet machine had 24 to 45% steal, and say nothing. Three nodes at 4,000 writes/s for 4 s, alternated on four cores of a shared machine:

| | A replica's CPU, ms | Its thread switches, 1,000 | p50; p99, ms |
|---|---|---|---|
| Before | 1,655, 1,601, 1,387 | 47, 49, 34 | 1.2, 1.2, 2.7; 4.6, 4.5, 24 |
| With the signal | 1,545, 1,453, 1,469 | 38, 37, 38 | 1.4, 1.6, 1.2; 5.7, 7.9, 4.4 |

The next commit removes it. It saves at most a tenth of a replica, only on a disk with a protected cache, and no thread may poll the network for up to 10 ms when such a disk stalls. The latency was worse in two of three pairs.
It deserves another comparison on a quiet machine, but even then the cluster would take about 138 µs. What remains is to have fewer frames and batches, which [costs latency](batching-rule.md).
