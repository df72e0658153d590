# Thirty minutes on ten times the memory

**Problem.** Both earlier long runs filled their disks within 9 minutes. This is the first after [the store's new geometry](store-steady-state.md) and
[the rebuild's log holders](rebuild-convergence.md). It is one run, at 9977de6, on machines as they came: 0.1 to 1.1 cores of steal per data node on average.

```sh
KEY_COUNT=10500000 MEMORY_LIMIT_MIB=900 DURATION_SECONDS=1800 DATA_OPTIONS="--uuid-keys --steady-rows" BENCH_OPTIONS="--cold-key-share 0.1" \
SERVER_OPTIONS="--set write_buffer=64MiB --set block_cache=72MiB --set gc_headroom=128MiB --set request_id_retention=2m --set request_id_memory=0 --set log_retention=256MiB" \
    tools/peerbench/scripts/run-separate.sh long quorate 900:wipe:replica
```

It averaged 89,587 writes/s. 210 million replies and 75,581 rows passed their checks; the replicas were not compared. 59% of the receipts were strict.
The leader handed over twice for a lack of CPU, at the start and after 9 minutes. One data machine's samples were lost with it after the run.

| | Small data on the same machines, 70 s | This run |
|---|---|---|
| p50; p99, ms | 16; 47 | 34; 496 |
| `prefetch`: p50; p99 | 0.2; 4.9 | 16.6; 124 |
| `gateway_queue` in the slowest 1% | 0.5 | 268 |
| Refusals | 0 | 807,576 |

The small run had a replica with 3.3 cores of steal, so only 6% of its receipts waited for all nodes.

**What held.** No store exceeded 16.3 GB. One node's debt averaged 3.25 GB both early and in the last five minutes. Anonymous memory stayed under 690 MiB.
The wiped node copied 12.4 GB at its limit of 209 MB/s, and then caught up at 130 MB/s.

**What did not.** A batch waits for the slowest of the replicas that read its cold keys, and credits then hold later requests in the routers. The mean of each second's p99
was 47 ms in the best minute, and 66 to 130 in most. One generator's refusals fell in three minutes:

| Minute | Refusals | What else happened |
|---|---|---|
| 8 | 20,231 | The leader was short of CPU, and handed over a minute later |
| 17 | 120,138 | They cover the 25 s of the catch-up, and none of the copy. Throughput fell to 49,000/s |
| 29 | 28,978 | Not explained |

A checkpoint's source gets no hint queries, but a catch-up's source does, while it sends 130 MB/s. That is the likely cause in minute 17. It is not proved, and not changed.
No run without the database shows how much of the rest is steal.

**To try next:** no hints for any source of a transfer; a second replica for a late hint; the version beside the key, which halves a cold read;
and more threads, which cut one store's cold-read p99 threefold.

## With the value log

**Question for separate machines.** Does the value log, with every default except the two retentions, serve 30 minutes at 90,000 writes/s on ten times the memory, through a wiped replica and a handover, with no refusal?
One machine cannot say, because nine nodes write more than its disk takes.

```sh
KEY_COUNT=10500000 MEMORY_LIMIT_MIB=900 DURATION_SECONDS=1800 DATA_OPTIONS="--uuid-keys --steady-rows" BENCH_OPTIONS="--cold-key-share 0.1" \
SERVER_OPTIONS="--set request_id_retention=1m --set log_retention=256MiB" tools/peerbench/scripts/run-separate.sh long quorate 600:wipe:replica
```

It is one run, on main shortly after 4dd8d8c3, with a `switchover` after 20 minutes. In one sample of 20 s, the data machines lost 0.1 to 4.9 of their 8 cores to steal. The monitor was still the one of [F584](scope-holds.md), so the 5% of strict receipts say little.

**Nearly: 0.10% of the requests were refused,** against 0.45% before. 211 million replies and 75,167 rows passed their checks; the replicas were not compared.

| | Small data on the same machines, 60 s directly after | This run | The run above |
|---|---|---|---|
| p50; p99, ms | 13.6; 52 | 18.7; 164 | 34; 496 |
| The median of each 100 ms interval's p99 | 41 | 46 | |
| `prefetch`: p50; mean in the slowest 1% | 0.0; 0.4 | 0.1; 23 | 16.6 |
| Refusals | 0 | 185,571 | 807,576 |
| The leader's cores | 2.4 | 3.7, with 26,800 disk reads/s | |

A typical interval is within 1.25 times of small data's. The whole run's p99 is 3.1 times, but a run of 60 s meets few of the bad minutes that 30 do.

**The injected faults cost nothing.** The wiped node copied 14.9 GB in 161 s and caught up about four minutes later. Its machine had about 2 cores of steal. The median interval's p99 was 39 ms during the copy and 50 during the catch-up.
The switchover's worst interval had 145 ms. Neither caused a refusal.

**Every refusal came from a starved leader.** There were two episodes, of 10 and 5 s. Each began before an automatic handover, whose survey found the leader waiting for a CPU 2.4 times as long as it ran. In the first, the successor was short of CPU too.
Two more such handovers passed without refusals. The reply that the result kept says that the leader's budget for unapplied writes was full. In 900 MiB that budget is 56 MiB, a ninth of what it is from 8 GiB on.

What stands in the way: a leader must be slow for a few seconds before a handover is justified, and so small a node cannot queue that much. Not tried: to let a write wait in the leader for that budget, instead of refusing it.

**Space and bytes.** The directories stayed between 15.5 and 17.5 GB, for 8.6 GB of live values; one reached 21 GB. Anonymous memory stayed under 695 MiB on the five nodes that were checked.
Once the cleaner runs, **a store writes 1,380 bytes per write, and a node 1,720 to 1,810 with its log.** That misses the target of 900 for the store. The 505 to 659 bytes of shorter runs leave out most of the cleaner's work.

## On the release's code

**Question for separate machines.** Since that run the monitor, the routers' replies, the restart and the store's readahead have changed. Does the release serve the same 30 minutes without a refusal, and with which share of strict receipts?

No: **0.86% of the requests were refused,** against 0.10% before. It is one run of the same command at 110574ef, on other machines. 209 million replies and 75,882 rows passed their checks; the replicas were not compared.

| | Small data on the same machines, 25 s directly before | This run |
|---|---|---|
| p50; p99, ms | 38; 122, under the first leader | 27; 565 |
| The median of each 100 ms interval's p99, after the first minute | | 63 |
| Strict receipts | 47% | 36% |

| Refusals | When |
|---|---|
| 1,497,000 | From 7 to 58 s. The first leader served about 60,000 writes/s, and then handed over. Its successor served all of them at once, with a median of 24 ms. That is [F870](bugs/f870-starved-leader-stays.md) |
| 33,000 | For 3 s, two and a half minutes after the wipe and 80 s after the wiped node had installed its copy. The leader had no steal then. Not diagnosed |

The wiped node copied 15.4 GB in 70 s. The switchover caused no refusal, and its worst interval had a p99 of 295 ms.
