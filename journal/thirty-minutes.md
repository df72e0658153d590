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
