# A thin leader

At 90,000 `booking` writes/s the log grows by 36 MB/s, and direct fan-out sends eight copies. On separate machines the leader sent
235 MB/s, its links had a standing queue of 80 to 200 ms, and 99,011 writes of a 6 s run were refused. The floor is one copy.

All figures from separate machines are from one set: nine 8-core virtual machines behind single-threaded tunnels, with up to 2.5 cores of
steal each, `strict`, 60,000 connections, 6 to 10 s, one run each. Other changes landed between the series, so compare only within one.
On this set a model that only sends the bytes and syncs had p50 / p99 of 37 / 83 ms with rotation, and 34 / 190 ms with direct fan-out.

## Design

Each replica keeps its subscription, window and flow control, and confirms to the leader. Only the delivery of a chunk of frames is shared.

| Choice | Rejected | Why |
|---|---|---|
| Stripes of 2 + 1 shards through rotating relays | 5 of 8, one shard per replica | That is 64 messages a frame, and 841 with 30 nodes. These are 24 and 87. A failed group costs one repair |
| The replica notices a gap | A timeout on the leader | Confirmations include the disk, and say nothing about a relay's link to its peers |
| The first replica that asks forwards the repair | A copy to each that asks | One copy, however many replicas there are |
| Zones from measured round trips | A zone per group | Three groups 2 ms apart would cost three copies, or five with stripes. `relay = true` keeps this |
| The lowest round trip of 50 ms as the signal | The lag; a limit in MB/s | The lag includes disks and descheduling. A constant fits one network |

Coding a 56 KiB frame takes 19 µs, and decoding it with a data shard missing 51 µs (`BenchmarkStripe`, loaded machine).

## The routes in the simulator

`go test ./internal/verify/sim -run CompareFanOuts -compare-fan-outs -v` at 07df03a. Nine nodes, a write each 2 ms, and the fault hits a replica just as a
frame is on its way to it. Each link sends 40 or 6 times the log rate. Times are in ms; lags are sampled each 2 ms.
The faults are kill, pause, 50 ms of delay, a stalled disk, a cap in either direction, and flapping.

| Between groups | Link | Route | Healthy p99 | Leader's copies | Highest lag of the other replicas: healthy; worst fault |
|---|---|---|---|---|---|
| 2 ms | 40 | direct, auto | 3.3 | 8.3 | 2; 2 |
| | | stripe | 3.4 | 1.6 | 2; 4 |
| | | rotate | 4.5 | 1.1 | 4; 8 |
| 2 ms | 6 | direct | 467 and rising | 6, the limit | |
| | | stripe, auto | 4.9 | 1.6 | 4; 6 |
| | | rotate | 7.4 | 1.1 | 6; 10 |
| 30 ms | 40 | direct, auto | 31.0 | 8.3 | 30; 30 |
| | | stripe | 31.2 | 5.2 | 30; 30 |
| | | rotate | 31.1 | 3.1 | 30; 66 |
| 30 ms | 6 | direct | 517 and rising | 5.9, the limit | |
| | | stripe, auto | 32.3 | 5.2 | 32; 34, and 46 while the replica catches up |
| | | rotate | 32.1 | 3.1 | 32; 68 |

With 2 ms between groups, the p99 in a fault's first second was at most 20.2 ms on every route that fits its link: that is the scope's timeout.
With relays the monitor named no other node than the faulty one. Direct fan-out on a full link made it blame healthy ones.
One cost remains: a replica whose uplink is capped at a third of the log rate is harmless with direct fan-out, but as a relay it delays its own
confirmations, and with stripes `strict` then had a p50 of 13 ms.

So no route wins everywhere, and the default takes the first of direct, stripe and rotate that leaves no standing queue.

## Separate machines

90,000 writes/s, p50 / p99 in ms, and the leader's output with its clients' replies.

| Series | direct | stripe | rotate | auto |
|---|---|---|---|---|
| First version | 274 / refusals; 235 MB/s | 71 / 225; 113 MB/s | 55 / 128; 67 MB/s | 65 / 158; 67 MB/s |
| With the quantile timer | | 39 / 320, 36 / 96; 87, 72 MB/s | 42 / 129; 54 MB/s | 32 / 82; 72 MB/s |
| Worst 1 s p99 of the other gateways under pause; kill | | 166; 128 | 106; 131 | |
| 30 ms between groups | 107 / 320; 300 MB/s | 88 / 201; 202 MB/s | 92 / 258; 134 MB/s | 96 / 223; 152 MB/s |
| 30 data nodes, first try | | 82 / 207; 72 MB/s | Collapse | Collapse |
| 30 data nodes, at 07df03a | | 95 / 332; 77 MB/s | 129 / 295; 67 MB/s | 123 / 258; 55 MB/s |

The 21 further nodes had 4 cores. The last row's fixed routes had `batch_interval = 5ms`, which gained nothing. There a majority took 43 and
50 ms with stripes, and 79 and 83 ms with rotation, whose relay sends 2 MB at once. So `auto` now rotates for at most 12 replicas; that was not
run on 30 nodes again. The leader's round trips there are 20 ms with either route, probably from the packets of 29 gateways and 29 confirmations a frame.

At ec8d1e0 with routers: 32 / 73 ms healthy, and a worst 1 s p99 of 79 ms healthy, 97 ms under a pause, and 188 ms under a slow disk, in a run with
an unplanned election. At 180,000 writes/s 67,616 writes of 8 s were refused. A later run without routers, whose leader had 1.4 cores of steal and was replaced, had
80 / 487 ms. After the loss of a leader 2 writes were refused, and after that of its group none, but the six remaining nodes had a p50 of 295 ms.

## What went wrong

- **A repair timer of four times the mean wait.** It fired 90 times a second, and the leader sent 67 MB/s for rotation and 113 for stripes. A timer that
  settles at one request in 400 chunks gave 54 and 72 to 87.
- **No parity for a slow replica,** to spare its link. With stripes of five, four replicas fell a little behind, then depended on the weakest relay, waited afresh for each
  gap, and all chose one source for their catch-up. They never returned, and p99 was 598 ms. Now everybody gets parity, a gap's timer starts when it
  is first seen, and catch-ups take different sources.
- **Sharing only frames in memory.** After a stall with 30 nodes the leader fed each replica from its files. The simulator then showed
  an older flaw: replicas that were all behind took each other as sources, and stayed at 500 ms for good. Over 42 seeds, recovery from 1.2 s of backlog on a
  link of four copies now takes at most 2.3 s. It was 4.3 s while repairs repeated shards that were still in the leader's own queue.
- **Giving up stripes only when their queue kept growing, then only after a second.** The first missed links that are merely busy. With the second, 18 of 21 seeds
  had not recovered after 2 s on a link of 4.5 copies. A queue over 10 ms now counts four times.
- **A queue of 3 ms as the end of direct fan-out.** One machine that was short of processors passed it, and stripes need more of them. 10 ms was not enough
  either; see "A link or the processors".
- **A new leader that starts with direct fan-out** meets the backlog of every gateway. It now inherits the relays.
- **Unequal queues on a full link looked like distant groups,** and further zones add copies. Distance now counts only without a common queue.

## A backlog with dead relays

On separate machines, five of six failovers at 90,000 writes/s were followed by seconds with a `majority` stage of 270 to 470 ms, and 4 to 38% refusals.
The logs of three of them show a queue of 59 to 187 ms and a change to rotation. The collapse did not recur at 9a6dbe0, in seven failovers, but a trace each 50 ms
showed its start: with no failed relay, repairs took 3.4 MiB of an interval whose chunks took 2.9 MiB.

The simulator reproduces it with every uplink limited, dead relays, and 390 ms of backlog (`TestBacklogDrainsWithFailedRelays`). Its traces showed four causes.

| Cause | Change |
|---|---|
| A relay needs 60 ms for the copies of a 512 KiB chunk. Its recipients take that for a gap, and each repair costs a relay as much again | Chunks of 64 KiB, or one frame |
| The measured queue is 50 to 100 ms old, so a burst's first late chunk had all later ones repaired | A chunk is due only after the bytes ahead of it. A relay that still forwards has only due chunks repaired |
| A relay receives its own chunks first, so it looked like the only timely replica and got the whole burst | The margin grows with the bytes in flight. Suspects that still forward stay relays during a backlog |
| 200 ms of queue let the members' windows fill at different indexes. The cohort split, and catch-ups took the relays' links | The member that starts a chunk has a limit of 50 ms of queue |

Time until every running replica's lag is under 20 ms: median / worst of 40 seeds in ms, cut off at 4,000. In brackets, the seeds over 1.2 s or with a change of source.

| Route, uplinks in copies of the log, dead nodes | 9a6dbe0 | 770e7b0 |
|---|---|---|
| rotate, 2.5, one | 1,250 / 4,000 (20) | 250 / 900 (0) |
| rotate, 2, a group | 3,900 / 4,000 (40) | 450 / 4,000 (3) |
| stripe, 3, one | 2,100 / 4,000 (28) | 500 / 2,850 (1) |
| stripe, 2.5, a group | 1,950 / 4,000 (24) | 600 / 600 (0) |

The changes depend on each other. Medians of 5 to 8 seeds for rotation on links of 2.5 copies with one dead node, from 1,350 ms: small chunks alone 550, the due
time alone 1,350, and the cohort's limit alone 3,800, since two large chunks then fill it. With those three it was 400, and 300 with the choice of relays.
A fixed margin for silent replicas, to drop a dead relay sooner, gained nothing (8 of 240 runs failed, against 4 of 160).

**What remains:** a cohort that does split on a link with little to spare costs the leader a second stream, and may not merge for seconds. That is the four
failed seeds above. Fixed stripes on links of 2 copies with one dead node did not recover within 4 s in most of five seeds, before the last change.

On separate machines 770e7b0 had no error in five failovers, with a mean `majority` stage of 8 to 12 ms and a p99 of 250 to 746 ms. Alternated once with 9a6dbe0, p99 was
479 against 549 ms for a paused leader, and 598 against 713 ms for its group. That is within the noise, so these runs do not show the gain.
At 150,000 writes/s, 9a6dbe0 refused 33,883 writes after a failover and left 76,427 unknown; they waited in the gateways' queues, with a `majority` stage of 17 ms.

Two simulator tests once failed when the control heartbeat was one byte longer. At 27deca1 with that byte, 11 and 29 of 40 seeds fail. At 9a6dbe0 none does, so
the fixes under "What went wrong" had removed the cause. At 770e7b0 none fails in 100 seeds with seven value sizes, nor in 40 with the longer heartbeat.

## A link or the processors

On one machine at the peak, `auto` gave 159,000 writes/s and `direct` 186,000. A round trip includes the wait for a processor at both ends, and relays add to that.
The kernel acknowledges bytes whether or not the process runs, so the socket's unacknowledged bytes (`SIOCOUTQ`), without those behind a full receive window, are
the network's share. Divided by the log rate, less the base round trip, they must now show the 10 ms too. They are read only after round trips have.

| Setting | Queue by round trips | By sockets | Route |
|---|---|---|---|
| Separate machines, 90,000 writes/s | 33 ms | 49 ms | stripe |
| One machine, peak on 20 shared cores | 11 to 19 ms, five times | 0 | direct; 9a6dbe0 took stripes, then rotation |

Three runs on the loaded machine's 32 cores peaked at 186,000 to 199,000 writes/s. The pair on 20 cores gave 125,000, with tracing and 6 cores more of other load,
against 140,000 for 9a6dbe0; it is no comparison of throughput. The step from stripes to rotation and the retests still use round trips alone.

## Congestion control

These machines use BBR. Setting Reno or CUBIC on the peer sockets gave a lower p99 in each of four pairs: 108 against 129, 79 against 320,
and 86 and 90 against 96 ms. The steal differed as much between the runs, and an operator may have chosen BBR for a lossy path, so the product sets nothing.

## Yielding

A checkpoint had up to 8 MiB in flight, which is 80 ms of a 100 MiB/s link. The chunks in flight now follow the delay. Adding or removing one chunk per reply
oscillated, with waits of 39 ms and 60% of the link at a round trip of 30 ms. Computing the limit from the delay keeps the wait under 20 ms with over 90% of the link.
Catch-up slows toward 1.5 times the live rate while its round trips show a queue. Both are tested on models of a link, and were not measured alone on machines.

## Fixed routes under steal

`7e8313a` at 90,000 writes/s, on one set of machines whose steal varied from 0 to 3 cores. One run each of 20 to 45 s, so they do not rank the routes. Cells are p50 / p99 in ms, and strict receipts.

| Route | Quorate | A model without a database, 15 s |
|---|---|---|
| `auto`, mostly direct | 16 / 55; 95% | |
| `direct` | 27 / 114; 84% | 17 / 52; 87% |
| `stripe` | 24 / 60; 89% | 18 / 42; 86% |
| `rotate` | 23 / 70; 32% | 14 / 32; 97% |
| `rotate`, `batch_interval=2ms` | 25 / 55; 49% | |

From the model I expected `rotate` to win, since it sends the fewest packets. It did not: each of its runs had a replica with 3 cores of steal. One of the model's ten generators
failed, so the model also carried less load.

## Alternating within one run

Steal changed faster than runs could alternate: one build gave a p50 of 13 and 27 ms ten minutes apart. So an experimental build switched its setting every second by the
wall clock, on all machines, twelve times each. 90,000 writes/s, `monitor_policy=timeout`. Cells are the median p99 of 100 ms buckets, and strict receipts.

| Setting | A quiet leader | A leader with 1.6 cores of steal |
|---|---|---|
| `stripe` | 29; 99.97% | 74; 70% |
| `rotate` | 29; 99.07% | 83; 55% |
| `direct` | 34; 94.2% | 101; 24% |
| Batches and replies every 2 ms, epoch queries every 3 ms | 29; 99.3% (rotate) | 79; 69% (stripe) |
| Five threads on the leader | 28; 99.75% (rotate) | 84; 64% (stripe) |
| Two threads on the replicas | 29; 97.7% (rotate) | |
| Frames every 2 ms | 29; 99.7% (rotate) | |

A second is short for BBR, which may overstate the cost of `direct`. Stripes won both times, yet `auto` left them for rotation within 3 s, because a queue of 1.5 ms for a second counted as
overload. Now only half of the scope's timeout does. Fewer packets and fewer threads gained nothing, although the leader sends and receives four times the packets of the model.
Transparent huge pages cut its CPU by about 7% in two pairs, and did not lower the p99.

What did line up with every degraded episode on quiet machines was the leader's garbage collection, then once in 0.9 s.

## Open: a slow drain after three relays fail

`TestBacklogDrainsWithFailedRelays` passes with its seed, 1. At 6161ab5, with seeds 1 to 60 in `scenario_test.go`, its case `rotate/c1,c2,c3` exceeds the limit of 1.2 s four times:
seeds 19, 33, 34 and 35 take 2.6, 3.3, 2.65 and 1.5 s. Seed 1 took 1.6 s in a build whose reply batches were 2 bytes longer, so its pass is partly luck. A split cohort is the likely cause.
It was; see [F86](bugs/f86-tests-pass-by-their-seed.md).
