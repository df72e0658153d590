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
