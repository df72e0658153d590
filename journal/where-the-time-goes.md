# Where the time goes

**Question for separate machines.** On one machine a sync is free and a hop takes microseconds. With a machine and a disk for each node, how far is the main job from what those machines allow,
what do they do meanwhile, which node is last and why, and at which load does the system break first? The smallest set that answers this has nine data machines, a witness and ten machines for the clients and their routers.

## Method

```sh
DURATION_SECONDS=90 PROFILE_SPAN=15+20 SERVER_OPTIONS="--set log_retention=256MiB" tools/peerbench/scripts/run-separate.sh NAME quorate 45:pause:replica 70:kill:leader
go run ./tools/longtail <NAME.confirmations
```

Nine virtual machines of 8 cores hold the data, and ten of 4 cores run 60,000 connections and a router each. The rate and the numbers of nodes and clients are the main job's. **The data is not:** a machine has 24 GB free,
so this table is for 1 million rows, and [large data](large-data-after-the-budget.md) has its own runs. Traffic passes through a user-space tunnel on each machine, which uses the machine's cores. The idle round trip is at least 2 ms.

There are two limits. *Counted:* a strict commit needs four one-way hops and one sync, which is 4 × 1 + 0.6 = 4.6 ms on idle machines. *Measured:* a model sends the same bytes over the same routes and makes the same syncs, with no database and no reads.
It ran for 15 s on the same machines, directly before. Only that one includes the tunnels' queues and the steal, so it is the one to compare with.

## The first table: b9fcb874, one run

Times are p50; p99 in ms.

| | Quorate | The model, with the same fan-out | Ratio |
|---|---|---|---|
| A write, over the whole run with both faults | 18.7; 87 | 19.9; 59 | 0.9; 1.5 |
| Strict receipts | 3% | 75% | |
| A write with `monitor_policy = "timeout"`, 40 s without faults | 28.7; 84 | 19.9; 59 | 1.4; 1.4 |
| Its strict receipts | 39% | 75% | |

The first row flatters Quorate: its monitor had degraded the scope, so writes waited only for a majority. The third row is the like-for-like one.

| Phase of a write | Mean | Mean in the slowest 1% |
|---|---|---|
| In the generator, and an amendment's read before it | 5.1 | 48 |
| In the router, nearly all in `gateway_queue` | 1.5 | 73 |
| Between router and leader, both ways | 4.4 | 14 |
| In the leader until its frame is cut | 2.7 | 31 |
| Until a majority has the frame | 8.9 | 18 |
| Until the rule is met | 0.5 | 0.3 |

| From the cut of a frame until it is on disk, as the leader learns it | p50; p99 |
|---|---|
| The leader itself | 1.3; 8.0 |
| Half of the nodes, 5 of 9 | 7.5; 16.5 |
| 90%, 8 of 9 | 11.2; 26.5 |
| The last | 17.2; 51.2 |
| The long tail, from 90% to the last | 6.0; 24.7 |

| In 20 healthy seconds, as a share of the machine's cores | Leader | Five quiet replicas | Three noisy replicas | Clients' machines |
|---|---|---|---|---|
| Computing: Quorate, with its system calls | 34% | 11% | 12% | 13%, the router |
| Sending: the tunnel and the kernel's network work | 20% | 11% | 12% | 11%, with the generator |
| Waiting for the disk | 1% | 2% | 2% | 0% |
| Waiting for the host's CPU, which is steal | 3% | 9% | 29% | 6% |
| Idle, waiting for messages | 40% | 66% | 43% | 70% |
| *Share of the time for which the disk was busy* | 20% | 19% | 30% | 0% |
| *Share of the time for which the engine's loop was busy* | 68% | 11% | 12% | |

Quorate's share is from its Go profiles, which were taken on the leader and one replica; the noisy replicas' is from the next run. The second row is the rest of the busy time.

**Why the last were last.** They were slower machines. Three replicas had 2.1 to 2.6 cores of steal, against 0.5 to 0.8, and their syncs took 1.0 to 1.4 ms, against 0.6. One of them was last for 91% of the writes and for 99% of the slowest 1%.
They did not have more work: the leader had already moved most of the relaying off them, to 15 to 34 MB/s against 50 to 72. The slowest 1% of *writes* have another cause. They are the backlog of the leader's kill,
whose gap was 228 ms and worst window 442, and two episodes of about a second in which one router or the new leader fell behind.

**What follows.** A typical write is within twice the measured limit, and spends 13 of its 23 ms on the network or waiting for replicas. Three things are Quorate's own:

1. The monitor gives up far more strict receipts than the machines force. That is coordination; see [scope holds](scope-holds.md).
2. The leader is the only busy machine. It takes 30 µs a write, and its loop 7.5 µs, three times its cost at the ceiling on one machine. That is why a backlog drains slowly.
3. A replica's CPU is no limit here, but nine of them are most of the cost on one machine.

## Pushing it

The same machines, one run each.

| Load | Served per second | p50; p99 | Leader: cores, loop | What gave way |
|---|---|---|---|---|
| 0.4.0, the run above | 87,100; 3.1% refused | 29.7; ∞ | 3.9, 85% | The leader |
| 180,000/s for 40 s | All | 24.1; 113 | 3.8, 78% | Nothing. 0.3% of the receipts were strict |
| 270,000/s for 40 s | 251,000; 6.9% refused | 128; ∞ | 4.4, 84% | The leader, and two replicas with over 2 cores of steal, which stayed 1 to 4 s behind |
| Values of random bytes, 90,000/s | All | 30.7; 97 | 3.0, 54% | Nothing; the noisy replicas lagged by up to 0.9 s |
| Half of the writes to one key | All | 12.5; 31 | 2.6, 53% | Nothing |
| The documents workload | 54,500; 39% refused | 115; ∞ | 4.9, 98% | The leader's loop, at 18 µs a write |
| 21 million rows in 900 MiB, with a leader's kill | 49,200; 45% refused | 1,008; ∞ | 3.7, 71% | The leader's reads: its index was full, and its disk 76% busy with 17,900 reads/s |

**Next question.** In the last run the stage `network` had a median of 364 ms, which no link explains. Does it remain once the index covers all rows, and what do the leader's links wait for?

A second set answered the first half. At f3c31bf6, whose index has room for all 21 million rows, the same run served all 90,000 writes/s with no refusal, and `network` had a median of 4.4 ms. Its p50; p99 were 22.5; 434, with the leader's kill.
The leader took 37 µs a write and read its disk 16,000 times a second. The cause of the 364 ms was not found: that leader had 1.6 cores of steal and 1.1 idle, so its tunnel may have starved.

This set then became too noisy to compare anything, with up to 4.6 of a machine's 8 cores stolen. Small data had 34.8; 164 and later 57.9; 365. One run through 200 routers, 20 on each machine of 4 cores, served 65,000/s.
Its generators were 1.4 s late and it lost its leader, so it says nothing about the leader's links. In both long runs the leader handed over two or three times. It stayed in its group, as the ranks demand, until that group's three noisy machines had each led.

## The second table: 5c44b1cf

This follows the denser index, the monitor's new rule and the changes to the leader, the replicas and the router. It is a third set of machines, so compare each run with its model and not with the first table.
The model and Quorate alternated, for 25 s each and without faults.

| Run | Quorate: p50; p99 | The model | Ratio of p99 | Strict: Quorate; the model | Half of the nodes | 90% | The last | Why it was last |
|---|---|---|---|---|---|---|---|---|
| 1 | 20.0; 100 | 22.6; 90 | 1.12 | 70%; 58% | 4.1; 7.9 | 6.7; 15.5 | 13.2; 95 | One machine with 3.3 cores of steal, for 83% of the writes |
| 2 | 16.3; 79 | 19.9; 84 | 0.94 | 15%; 70% | 4.4; 9.3 | 10.3; 68 | 37.6; 293 | One with 4.8 cores of steal, for 84%. Its median was 34 ms, so most writes could not be strict |
| 3 | 21.5; 45 | 22.4; 76 | 0.59 | 78%; 61% | 5.4; 11.5 | 7.9; 45 | 13.1; 106 | Two with 2.5 and 1.8 cores, for 70% |

Nothing was refused. The steal moves within a minute, so these pairs cannot resolve two points of the strict share. Replays of recorded traces can: the monitor is within 0.1, 2.3 and 0.3 points of plain timeouts ([scope holds](scope-holds.md)).

| Run 1, as a share of the machine's cores | Leader | Seven replicas | The last replica | One client machine |
|---|---|---|---|---|
| Computing | 27% | 12% | 12% | 11% |
| Sending | 16% | 11% | 13% | 12%, with the generator |
| Waiting for the disk | 1% | 2% | 2% | 0% |
| Waiting for the host's CPU | 0% | 9% | 41% | 8% |
| Idle, waiting for messages | 51% | 66% | 31% | 69% |
| *The engine's loop was busy* | 49% | 13% | 18% | |

A write of run 1 spent a mean of 5.3 ms in its generator and its earlier read, 0.9 in the router, 3.4 between router and leader, 0.8 in the leader, 4.4 waiting for a majority and **7.9 waiting for the last node**.
The leader takes 24 to 27 µs a write, against 30 in the first table.

One run of each other case, on the same machines. The model had 28; 82 before the first of them and 31; 117 after it, so the machines were noisier then.

| Load | Served per second | p50; p99 | Leader: cores, loop | What gave way |
|---|---|---|---|---|
| 90 s with the pause and the leader's kill | 88,500; 1.6% refused | 28.4; ∞ | 2.5, 52% | Not diagnosed. Four data machines had 2.5 to 3.8 cores of steal, and the write gap was 297 ms |
| The documents workload | 89,100; 1.0% refused | 45.6; ∞ | 4.8, 76% | The leader's CPU, at 53 µs a write |
| 270,000/s | 235,000; 13% refused | 135; ∞ | 3.9, 72% | The wait for a majority, 52 ms on average; the leader had 2.4 idle cores |
| 200 routers | All | 32.5; 150 | 3.0, 79% | Nothing. With 20 routers on each machine of 4 cores, the generators' p99 of lateness was 38 ms |
| 10 routers, directly after | All | 25.6; 77 | 2.3, 53% | Nothing |

## What stands in the way

- **A healthy write is at the measured limit,** which is four to five times the counted one. The difference is the tunnels and the steal, and the model has it too.
- **The long tail is the slowest machine.** `ALL CLUSTER` cannot move or repeat that node's work: its sync is what the rule asks for. The leader already moves relaying off it, and the timeout caps the wait.
- **The leader is the one machine that Quorate keeps busy.** When steal takes its spare cores, a backlog builds faster than the survey for a handover ends, which is where the refusals of [thirty minutes](thirty-minutes.md) came from.
  Its cost is spread thin: system calls for 1,000 frames a second and for each router, cache misses in the preparation, and no function above 5% besides the system calls. A larger `batch_interval` trades the first for latency.
- **Not run:** 30 data nodes, TLS, and real network cards.

## The refusals in the run with faults

**Question for separate machines.** The second table's run with a pause and the leader's kill refused 1.6% of its requests, and its timeline was not kept. One machine refuses none.
Do the refusals follow the faults or the steal, and which limit causes them? That needs the same 20 machines, with each second's refusals and each node's log.

They do not follow the faults. A fourth set, whose data machines lost 0.3 to 1.2 cores to steal, ran the same job three times at 9432d67a, and refused nothing.

| Run | p50; p99 | Write gap | Worst window | Strict outside the faults |
|---|---|---|---|---|
| 1 | 26.4; 88 | 272 | 475 | 47% |
| 2 | 22.0; 77 | 369 | 557 | 76% |
| 3, with generators up to 57 ms late at p99 | 28.2; 307 | 336 | 967 | 23% |

The refusing run had 2.5 to 3.8 cores of steal on four data machines. That is the likely cause, as in [thirty minutes](thirty-minutes.md), but these runs could not show its limit.
The successor served 77 to 110 ms after the controller had begun the epoch. In runs 1 and 2 the median was back to normal 0.6 and 0.7 s after the kill, so the backlog drained at about twice the offered rate.
The window therefore exceeds the gap by about 200 ms here, against 70 on one machine.

To let a write wait for the leader's budget instead of refusing it was considered again, and not built. The credits already close as that budget fills. The episodes of the long run lacked about 14% of the rate for 5 and 10 s,
and a router sheds an open loop once its backlog is a second long. So by calculation it would have spared the shorter episode and part of the longer, at the price of one user's full share delaying a router's other users.

## Thirty data nodes and 200 routers

**Question for separate machines.** Do the leader's links carry 90,000 writes/s to 29 replicas and from 200 routers, and what do those routers add to the p99? One machine lacks the cores for 30 nodes at that rate.
The smallest set has 30 data machines, a witness and ten for the clients. Only the leader's group needs 8 cores.

The links do, and the leader's loop does not with 200 routers. These are alternated runs of 25 s at 4dc0cbfa, with up to 2.5 cores of steal on a data machine and no change of the leader.

| 30 data nodes | p50 | p99 | Refused | The leader's loop was busy | Mean wait in the leader before sequencing |
|---|---|---|---|---|---|
| 10 routers | 55, 76, 56 | 120, 221, 143 | None | 65, 77, 64% | 0.9, 2.3, 0.6 |
| 200 routers | 133, 141, 124 | ∞, 541, 1,098 | 28,020; 487; 21,761 | 94, 95, 90% | 23, 22, 23 |

No node sent more than 62 MB/s, the leader included, so relays keep its link as free as with nine nodes. But a majority took 19 to 27 ms even with 10 routers, against 9 to 13 with nine nodes.

A profile came from another set, with nine nodes at 110574ef, whose leader lost 1.5 and 2.1 cores to steal. With 10 routers it served every write at 38; 122. With 200 it served 75,700/s, and its client machines of 4 cores were up to 2.7 s late.
The loop took 7.4 µs of CPU time for a write with 10 routers, and 9.6 with 200; sequencing was about half of both, and no function stood out. So a write costs the loop a third more through 200 routers, on machines on which it has less than that to spare.
The leader then asks the routers for longer batch intervals, which is the 23 to 43 ms that a write waited in them. On one quiet machine at 30,000 writes/s the loop has room, and the ratio of the p99s was 1.10, 1.19 and 1.32.
Replies and frames are already built outside the loop. The next step would be to sequence on several cores, which was not tried.
