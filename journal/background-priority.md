# Long work beside another user's requests

## Problem

Eight of 31 inputs more than doubled another user's p99 through a router, although profiles showed them adding only 10 to 25% of a core to each process.
Execution traces showed single runs of a goroutine of 5 to 30 ms for one 4 MiB page, and Go polls the network only when a thread is idle.

All figures are from five cores of a shared VM with 1 to 14% steal. Pairs are another user's p99 in ms, without and with the input.

## Options

| Option | Result |
|---|---|
| A lower pace for pages | Not built. Any stall in over 1% of the time sets the p99, and that pace would be below the main job's feed |
| `runtime.Gosched` between steps | Not built. The caller stays runnable, so the network is not polled |
| **`background.Yield`: after 250 µs, wait on a timer descriptor unless a thread is idle** | Chosen for pages, relayed replies, woken consumers, `ADMIN`, unsent replies and accepts at the connection limit |
| **Large values go from the frame to the socket without a copy** | Chosen. With both, a page's runs on the node took up to 4.6 ms. They were not measured apart |
| Yield between the reads of a deep pipeline | Removed in `df880ad`. The `ADD` input gave 27 ms with it, and 25 and 26 without. A router's peak was 63, 65 and 57 thousand writes/s, against 52, 70 and 68 |
| A quarter of the pipeline window | Not kept. The `ADD` input gave 15 and 17 ms, but beside one interactive client a gateway's pipelines would get only about 17,000 operations/s over a long link |

Part of the earlier misses was the benchmark's: commands of closed connections outlasted its pause of 5 s, and ran beside the next input. It now waits for them.

## Results

At `df880ad` with the change of `603113d`. Three nodes, a witness, a router and the main job shared four cores, with `GOMAXPROCS=2`; the input had the fifth.
No run had an error of another user, an exit or an election, and the router stayed at or below 435 MiB. All 35 inputs ran once. Those that missed then or earlier ran twice more,
the last three of the tool's list on new clusters:

| Input | p99 | Median ratio |
|---|---|---|
| 1,000 pipelined ADDs on 1 MiB | 7 / 24, 8 / 17, 11 / 46 | 3.40 |
| 1,000 held AWAITs each, one replica paused | 13 / 52, 8 / 25, 31 / 34 | 3.24 |
| Consumers that wait for 1 MiB changes | 15 / 14, 9 / 59, 10 / 22 | 2.16 |
| Consumers of a busy table | 10 / 15, 10 / 23, 6 / 13 | 2.05 |
| Idle connections of one user | 6 / 13, 22 / 23, 10 / 19 | 1.93 |
| 1 MB ADMIN arguments | 11 / 13, 10 / 24, 11 / 20 | 1.77 |
| 9 million operations, write right | 10 / 32, 12 / 21, 12 / 9 | 1.68 |
| Consumers that fetch one 1 MiB change | 12 / 43, 12 / 14, 6 / 10 | 1.48 |
| Many ADMIN reports | 11 / 28, 19 / 17, 12 / 17 | 1.46 |
| 1 MB commands of 1,000 arguments | 12 / 30, 11 / 9, 10 / 14 | 1.38 |
| Many metrics scrapes | 9 / 22, 12 / 17, 11 / 14 | 1.36 |
| Consumers of distinct 4 MiB pages | 102 / 33, 13 / 16, 6 / 10 | 1.23 |
| Slow consumers of 4 MiB pages | 13 / 52, 12 / 10, 7 / 9 | 1.19 |

Without an input the p99 was 6 to 102 ms, with a median of 11, and 8 of 57 consecutive such runs more than doubled it. So a single ratio says little, and a quiet machine's
lower baseline may give higher ratios. The earlier code was not measured under the same conditions.

- The `ADD`s keep the leader's and the router's loops in passes of about 2 ms.
- With 100,000 held `AWAIT`s, one collection of the router took 106 ms, and the leader's read workers ran for up to 11 ms at a time.
- Beside 18,000 scrapers, `/readyz` took up to 4 s.

## Later dips in goodput

Samples of the nodes' one core showed the dip in the ninth second after a burst at 20 s from the start, where all three nodes flushed. The first flush timer is random to prevent
that, but the flush at a node's start reset it: the three fired within 8 ms. An explicit flush now draws a new phase.

- A first test did not fail, because `Open` alone does not flush, and the correct diagnosis was dropped for a while. A stack trace from a real node restored it.
- On tmpfs, `fallocate` of a log segment causes another dip about every 4 s. The final runs used the disk.
- Yielding in drains and flushes gained nothing in ten runs, which had those tmpfs dips. It was not kept.

With one core for the nodes, one for the router and three for the pools, each case ran once, and those with 250 ms twice. 24 of 24 reached 95% in time, and 18 stayed there.
One of six controls without a fault had a second at 89%. These runs had later dips, which were not profiled:

| TLS | Timeout | Fault | Goodput in each second, % |
|---|---|---|---|
| off | 250ms | stall | 100, 113, 100, 100, 93, 93, 111, 98, 101, 100 |
| off | 1s | stall | 134, 168, 137, 100, 99, 94, 106, 99, 102, 99 |
| off | 3s | failover | 111, 101, 96, 101, 99, 102, 99, 100, 91, 109 |
| on | 1s | stall | 129, 167, 149, 111, 100, 100, 90, 109, 99, 101 |
| off | 250ms | stall | 112, 98, 99, 86, 113, 100, 98, 100, 100, 98 |
| on | 250ms | burst | 161, 84, 143, 119, 98, 98, 101, 100, 97, 103 |

With 6,000 TLS connections, no second of three runs exceeded 33%; the control stayed at 98% or more after its first. In a profile of an earlier build the pools used 2.9 of their
3 cores throughout, 1.1 of them for dials, and the router about 90% of its one. So these cores cannot judge a handshake policy, and it was not changed.
