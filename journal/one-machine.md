# Ten nodes on one machine

At 90,000 `booking` writes/s, p99 was 80 to 150 ms, and the closed-loop peak varied from 78,000 to 109,000/s with up to 15 of 32 cores
idle. [Later figures](measurement-log.md#earlier-one-machine) follow from these experiments, each of one change.

| Change | Without | With | Verdict |
|---|---|---|---|
| Gateways make the leader's point reads | Busiest node 4.7, 4.8, 5.0 cores | 3.4, 3.7, 3.5 | Total CPU, p99 and peak unchanged within noise |
| `GOMAXPROCS=6` per node instead of 32 | p99 124 (5% steal), 46, 38 ms; peak 133, 130, 132 thousand/s | 36, 34, 36 ms; 143, 142, 131 | Now the default of `quorate dev` |
| Recycled log segments (`log_retention=256MiB`) | Peak 141, 88, 86; first step 28, 80, 91% | 150, 152, 149; 95, 95, 94% | Used for the benchmarks |
| Sleep 4 ms per 256 KiB of zero-fill | First step 28, 80, 91%; `put` p99 18, 16, 16 ms | 98, 99, 97%; 19, 27, 25 ms | Mixed; not kept |
| No zero-fill | The same | 99, 98, 96%; 15, 18, 18 ms; peak 98, 93, 156 | Not kept; worth a test on separate disks |
| tmpfs | `put` p99 18, 16, 16 ms | 10.7, 5.5, 5.2 ms | The disk sets that tail |

The idle cores came from the disk: after about 15 s of writes to new blocks it slowed to 550–680 MB/s, and appends took 15 to 50 ms.

I guessed that zero-filling also caused the `put` tail; it did not. Neither a 16 MiB write buffer, 2 GiB of `gc_headroom` nor a 1 ms
`batch_interval` changed it (one run each). Which disk writes cause it is still unknown. In a replica's profile, 9% is Zstandard's
encoder reset, which copies up to 256 KB of hash table per value.

Valkey's first settings were unfair to it. With 64 sockets and one I/O thread instead of 256 and eight, its p99 at 40,000/s fell from
39 to 24 ms; 256 writes per round trip raised its peak from 76,000 to 97,000/s (one run each).

## A failed read-back

At `a60fede`, one run that killed the leader's group failed `read_back`; the reply, capacity and replica checks passed. The script had not
kept the reason. Eighteen more group kills at 90,000/s, on a smaller data set and with every written key read back, all passed.

The generator had a defect that fits: it treated a starting node's `REFUSED` reply to the handshake as final, so the check ended with an error
if it dialled a node that was still restarting. That is fixed, and the script prints the reason. This cause is likely, but not proven.

## Routers, fan-out and the batch interval

90,000 writes/s at `7bf8ece` on a machine of its own; one cluster for each row. Cells give p99 in ms, then CPU per write in µs.

| Settings | Steal | Direct clients, two runs | Six routers | Worst window through routers: pause; kill |
|---|---|---|---|---|
| `fan_out=auto`, which then took a shortage of CPU for a full link | 2 to 5% | 40, 22; 182, 170 | 24; 182 | 33; 45 |
| `fan_out=direct` | Under 0.5% | 14.0, 14.3; 154, 163 | 19.5; 172 | 24; 65 |
| The same with `batch_interval=1500us` | Under 0.5% | 16.6, 15.5; 138, 145 | 17.9; 169 | 24; 27 |

Steal confounds the first row. A longer interval saves a tenth of the CPU with direct clients and costs 1 ms at the median, so the default stays.
The profile has no large item left but the sockets: a replica spends 19% in writing replies, 21% in the store and 7% in the scheduler.

Not explained: in the 65 ms kill, all replicas confirmed 50 ms late once. The killed node restarts on the same disk. At 100 writes/s, p99 is 9 to
12 ms where 0.1.0 has 4; the guess is that paced flushes of the preload now reach into the run.

## After commit decisions, resumable connections and the new tree

A check for regressions: 90,000 writes/s, 60,000 clients through six routers, a replica paused for 4 s, on a machine of its own, alternated with 23ab9a7.
Every run passed its answer checks. Times are in ms.

| | 23ab9a7 | 9844d67 |
|---|---|---|
| 90 s on the disk, 1 million bookings: worst window | Infinite (380,123 refused), 135, infinite (160,603 refused) | 729, 926, 455; none refused |
| Strict receipts outside the fault, % | 4, 83, 23 | 52, 27, 56 |
| Mean wait for a majority | 80, 12, 73 | 26, 42, 22 |
| CPU per write, µs; steal, % | 190, 176, 187; 8.8, 0.3, 0.2 | 176, 181, 174; 1.0, 0.9, 0.2 |

| | 23ab9a7 | 4b4a1d2 |
|---|---|---|
| 20 s on tmpfs, 300,000 bookings: worst window | 65, 664, 27 | 234, 63, 34 |
| Steal, % | 5.7, 28.7, 3.4 | 22.1, 15.1, 2.3 |
| The last pair: p99; CPU per write, µs | 20.0; 187 | 20.7; 188 |

Both versions are far worse on this disk than the 39 to 174 ms known for 23ab9a7, and the time is in the wait for a majority, which is 1 to 6 ms on tmpfs. No run
without a database was made, so whether the disk or the nodes' own writes cause that is not known. The runs show no change in CPU, and are too noisy to show one in latency.

## Five faults, and puts against Valkey

The commit "Space applies by their size", alternated with 23ab9a7 on a machine that ran nothing else, but whose host was busy. Six routers, 400,000 bookings, 90,000 writes/s for 10 s.
Link faults add a proxy. Each cell is the worst window in ms, and in brackets the steal in percent. "Refused" is an infinite window. No answer check failed.

| Fault of a replica | Quorate | 23ab9a7 |
|---|---|---|
| Kill | Refused (38), 24 (2), 52 (13) | Refused (37), 279 (24), 34 (0) |
| Slow disk | Refused (31), 28 (0), 69 (4) | Refused (41), refused (28), 71 (0) |
| Slow link | 106 (17), 23 (0), 91 (11) | Refused (30), refused (33), 27 (0) |
| Bandwidth cap | 111 (17), 50 (0), 96 (9) | Refused (24), 426 (23), 166 (8) |
| Flapping | 274 (17), 23 (0), 74 (9) | 418 (16), 631 (22), refused (30) |

Steal orders these figures, but no run without a database was made beside them. The 50 ms under the cap had none. A run at 8,000 writes/s was normal during the cap and slow for 0.5 s
afterwards, so the catch-up is the suspect.

`put` under `all` for 3 s on 64 sockets, in 1,000/s. The larger depths of 23ab9a7 had 3 to 8 cores of steal, and one of Quorate's had 4.

| In flight | Quorate | 23ab9a7 | Valkey 9.1 | Ratio of the medians |
|---|---|---|---|---|
| 256 | 39, 38, 36 | 48, 38, 36 | 16, 14, 12 | 2.8 |
| 2,048 | 151, 145, 139 | 133, 116, 105 | 39, 42, 37 | 3.7 |
| 16,384 | 272, 223, 251 | 242, 165, 146 | 58, 70, 62 | 4.1 |

At 9c8fb22, 100 writes/s from direct clients had a p99 of 6.5, 4.9 and 4.0 ms. The slowest writes were 3.6 to 5.5 s into each run, probably while the nodes flushed the preload.

## The headline at 563bc8e: missed

Alternated with 23ab9a7 on another machine that ran nothing else. [The results](measurement-log.md#earlier-one-machine) have the figures. No answer check failed.

| 90 s, a replica paused | 563bc8e | 23ab9a7 |
|---|---|---|
| Served, 1,000/s | 82, 87, 87 | 90, 86, 86 |
| p50; mean wait for a majority, ms | 60, 40, 37; 72, 50, 51 | 24, 64, 47; 23, 79, 97 |
| Steal, % | 15, 0.7, 0.1 | 1.1, 4.9, 1.4 |
| `diskbench -steady grow` for 15 s afterwards: p99, ms | 3.9, 3.7, 3.8 | 3.3, 3.8, 3.6 |
| 20 s on tmpfs: worst window, ms | Not run | 37, 41, 25 |

Over a third of the cores were idle, and 23ab9a7 peaked at half of its known 196,000/s. That and its runs on tmpfs point at the disk. But the model's 620 MB/s showed no tail, so this is not proven:
the nodes may write more than the model, or the disk may slow only after more than 15 s. The next step is to record the device's bytes during a run, and to give the model that rate for 90 s.

Two figures are worse than at 23ab9a7. The peak is 12% lower. With 256 puts in flight under `all`, the rate is a third lower, probably from the commit decision's second round;
[exempting its frame](cpu-per-write.md) from the load's delay gained nothing. The same cases also took about a minute longer outside their measured time, which is not explained.
