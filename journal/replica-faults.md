# The worst second while a replica fails

The figure is the worst 1 s p99 of the main job: 90,000 writes/s from 60,000 connections through six routers, on nine nodes on tmpfs. The target is 25 ms in the median run, and 30 in each of ten.

```sh
tools/peerbench/scripts/run-faults.sh /dev/shm/work PREFIX
```

A run has one fault from its second to its fifth second. Each uses a new copy of `strict`, because a hold from the previous run would hide the timeouts. Link faults pass through the fault proxy.

## Results

One VM with 32 vCPUs, three runs of 9 s for each fault. Its steal ended after the third row.

| Fault | Worst window, ms | Writes that timed out | Steal, % |
|---|---|---|---|
| Kill | 52.7, 77.8, 27.6 | 13,848, 222, 325 | 13 to 18 |
| Pause | 40.4, 22.8, 26.1 | 129, 350, 290 | 13 to 15 |
| 50 ms of disk delay | 37.9, 39.9, 22.8 | 353, 960, 271 | 11 to 15 |
| 50 ms of link delay | 19.5, 19.5, 21.5 | 231, 332, 622 | 0 to 1 |
| A link of 10 MB/s | 23.6, 23.6, 23.8 | 2,080, 2,013, 2,203 | 0 |
| 50 ms of link delay for 1 s in every 3 | 23.8, 19.7, 20.2 | 782, 468, 458 | 0 |

No request failed. Four of the five windows above 30 ms were the first second of a run, before its fault. The fifth, of 77.8 ms, began 0.7 s after the killed replica's restart, at 18% steal.

A second VM ran the first three faults again, with the steal in brackets. No request failed.

| Fault | Worst window, ms |
|---|---|
| Kill | 46.6 (2%), 44.5 (4%), 55.8 (16%), 28.7 (5%) |
| Pause | 64.0 (14%), 45.1 (8%), 21.0 (2%) |
| 50 ms of disk delay | 27.1 (2%), 37.4 (7%), 72.7 (16%) |

**These three faults miss the target, and no run of them was free of steal.** No fault has had its ten repetitions.

## Where the time goes

**The limit.** A window has 90,000 writes, so its p99 is the 900th slowest. A write that is framed as the replica fails waits for the timeout of 20 ms. The monitor skips the replica 2 ms later and releases all that wait.
So the 2,000 writes of those 22 ms wait between 0 and 20 ms, evenly, on top of about 4 ms in the routers and sockets. The 900th slowest of them takes about 16 ms. An amendment first reads its row, which adds 4 ms to a fifth of the writes.
A window can therefore be below the timeout, and the fault alone never makes it exceed about 24 ms.

**The fault's start** had a p99 of 25 to 28 ms in its worst 100 ms, in all nine runs without steal, and the second start of one flapping run had 34. The slowest 1% of those runs spent 4 to 8 ms on average waiting for the rule, 4 to 6 ms for an amendment's read, 2 to 3 ms for the majority, and about 2 ms outside the timed stages.

**A narrow link is the worst** of those three, because its replica keeps confirming. The monitor cannot tell it from a queue that drains until it has been late for a second timeout, so 2,000 writes time out instead of 300.
Skipping it sooner would cost strict receipts on busy machines, as [the degrade policy](degrade-policy.md#a-stall-is-a-gap-in-the-confirmations) shows.

**What stands in the way.** The start of a fault is not the main cause of the misses: its worst 100 ms had a p99 of 27 to 40 ms in all runs with steal but one. Some windows above 30 ms came before any fault, with up to 53 ms, so steal or the start of the load is enough for them.
But three of the 13 runs with a kill or a pause had their worst window, of 45 to 78 ms, within a second after the replica's return, at 4 to 18% steal. The returning replica and its source share the machine's cores with everything else.
That suspect is not diagnosed. It needs an execution trace of that second on a machine without steal.
