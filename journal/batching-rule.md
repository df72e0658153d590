# One rule for batches and frames

**Problem.** Three timers with their own inputs added up on each write. A gateway waited a quarter of a smoothed round trip. The leader waited as long for a frame, or 6 µs for each waiting write,
or 2 ms while its log was busy. And with 200 routers it delayed both batches and replies by 15 ms, at any load. The frame's wait alone was 0.6 to 0.8 ms of a p50 of 5.5.

All figures are from a 32-core machine that ran nothing else: nine nodes on tmpfs, 300,000 bookings, 60,000 connections and 90,000 writes/s unless stated, in runs of 5 s.
Such runs end before most background work, and their CPU per write varies by about 10 µs. Times are in ms, and CPU is in µs per write outside the generators.

## How many batches in flight

Group commit sends a batch when an earlier one completes. A temporary build switched the bound between runs on one cluster, with six routers. Batches were at least 0.5 ms and at most 2 ms apart.
In that build a reply woke the router's poller, and a frame was in flight until it was safe. Steal was under 5%.

| Gateway's batches in flight | Frames in flight | p50 | p99 | CPU |
|---|---|---|---|---|
| The timer | The timers | 5.6 to 7.1, in six runs | 14 to 29 | 136 to 146 |
| The timer | 1 | 5.9, 5.8 | 15, 17 | 142, 158 |
| 1 | The timers | 8.7, 7.7 | 25, 19 | 139, 127 |
| 1 | 1 | 8.7, 7.5, 8.1 | 28, 19, 22 | 167, 157, 147 |
| 1, until it has committed | 1 | 7.6 | 18 | 140 |
| 1 | 2 | 7.0 | 17 | 152 |
| 2 | 2 | 6.0 | 16 | 158 |
| 9, so every 0.5 ms | 9 | 4.8 | 12 | 157 |

**The expected winner lost.** With one batch in flight, a router reads, sends and answers in one large burst for each commit, and each stage waits for the whole burst of the one before. That added 1.2 ms before the
request was even read, and saved 3 µs of a router's 65.

**The rule has four in flight.** That is an interval of 0.5 ms while the path is healthy, and it grows to 2 ms by itself when a disk or a processor is short. So it replaces the smoothed round trips.
A frame counts until the leader and one other node have stored it, so distant groups do not slow a local scope. The poller needs no wake-up, because the bound is rarely reached.

| Six routers, three runs each | p50 | p99 | CPU | The leader's part | Mean wait for a frame |
|---|---|---|---|---|---|
| 15d056cf | 5.4, 5.1, 5.2 | 16.6, 14.7, 14.0 | 144, 149, 140 | 43, 43, 43 | 0.64 |
| 29af9967 | 4.6, 4.5, 4.9 | 13.6, 12.4, 14.7 | 142, 137, 144 | 39, 37, 41 | 0.25 |

The second row also has [direct replies](direct-replies.md), [reads by frames](reads-by-frames.md) and [fewer decoded values](untrusted-values.md#which-links-are-decoded). Those save about 11 µs, and the more frequent frames spend most of it.
With ten routers, frames every 1 ms gave 4.8 and 13.1 ms at 145 µs in one run, against 4.6 and 13 at 166 in two. So `batch_interval = "1ms"` suits a cluster that is short of CPU.
The default stays at 0.5 ms, because a client with a few dozen writes in flight waits for each frame.

The aims of 4 ms, 10 ms and 115 µs are **missed**. A router takes 58 µs and the eight replicas about 45. Of the leader's time, a sixth is the system calls that send each frame eight times.

### Other intervals, in one cluster

A temporary build switched the intervals every 300 ms, [as for the routers' threads](router-threads.md#the-controlled-comparison), with flushes of 64. Only one run of 22 s was quiet, with 0.2% steal. Four with 6 to 11% had no variant
with a consistently lower p50 than the default, and one with 49% refused writes.

| Gateway's interval; frames' | p50 | CPU: routers | Leader | Eight replicas |
|---|---|---|---|---|
| **0.5; 0.5** | 5.4 | 52 | 36 | 49 |
| 0.5; 1 | 5.9 | 52 | 30 | 44 |
| 1; 0.5 | 6.1 | 50 | 33 | 55 |
| 1; 1 | 6.4 | 49 | 30 | 44 |
| 0.25; 0.5 | 5.9 | 53 | 36 | 53 |
| 0.25; 0.25 | 5.8 | 53 | 40 | 60 |

The replicas' figure varies by about 10 µs with the background work in a variant's slots. Shorter intervals gain nothing, because the threads are busy by then.

With flushes of 16, four runs without steal compared frames every 0.5 and 1 ms. The p50 was 4.65, 4.33, 4.61 and 4.31, against 5.37, 4.63, 4.79 and 4.42. The servers took 154, 126, 133 and 134 µs, against 138, 112, 128 and 113.
So 1 ms saves about 14 µs for 0.2 ms, and either setting misses one aim further. The default stays: `batch_interval` also times a node's own gateway, where 1 ms would add about 0.7 ms by the table, and a small closed loop waits for each frame.

## 200 routers

The first version had no interval for many routers at all (ec45c516). Each request was then a batch, the machine was saturated, and the cluster refused writes.

| 200 routers at 90,000 writes/s | Served, 1,000/s | p50 | p99 |
|---|---|---|---|
| 15d056cf: 15 ms in both directions | 71, 62 | 1,163, 1,212 | Refusals |
| No interval | 54, 58, 87 | 1,008, 860, 356 | Refusals |
| One batch in flight, or else 4 ms | 88 | 223 | Refusals |
| Two in flight, or else 8 ms | 90 | 137 | 696 |
| One in flight, or else 20 ms | 90 | 22 | 54 |
| **Up to 18 ms, only under the leader's pressure** | 90, 90, 90 | 16, 14.5, 16.9 | 43, 43, 58 |

A fixed wait of 20 ms would let one write under a slow scope delay its router's other clients. So the leader still states an interval in its credits, but in proportion to its pressure, and replies are never paced.
The interval halves in 1.7 s once the pressure has gone; other values were not tried. This machine cannot carry 200 routers at that rate with a low latency, so the comparison with ten uses a third of it:

| 30,000 writes/s, 20,000 connections | p50 | p99 |
|---|---|---|
| 15d056cf, 10 routers | 3.2, 3.1 | 10.1, 9.0 |
| 15d056cf, 200 routers | 18.7, 18.7 | 57, 58 |
| 29af9967, 10 routers | 3.4, 3.1 | 9.7, 8.2 |
| 29af9967, 200 routers | 4.2, 3.6 | 14.6, 10.4 |

The p99 with 200 routers was six times that with ten, and is now 1.3 to 1.5 times. The aim was 1.2. The first run of each pair follows the preload at once. Each of the 200 routers had `GOMAXPROCS=2`.

On the code of 0.5.0, the two counts alternated on one cluster for 8 s each, at the same load. The nodes and the generator had cores 0 to 15 of a machine with at most 0.6% steal, and the routers the others.

```sh
RATE=30000 CONNECTION_COUNT=20000 KEY_COUNT=100000 CONNECT_SECONDS=7 DURATION_SECONDS=8 ROUTER_COUNT="10 200 10 200 10 200" \
  taskset -c 0-15 run-routers.sh /dev/shm/r plain "GOMAXPROCS=2 taskset -c 16-31 quorate"
```

| Routers | p50 | p99 | Leader, µs per write | Routers, µs per write |
|---|---|---|---|---|
| 10 | 3.3, 2.9, 2.8 | 11.5, 8.3, 7.5 | 114, 110, 110 | 112, 112, 109 |
| 200 | 3.6, 2.8, 3.0 | 12.7, 9.9, 9.9 | 152, 150, 152 | 324, 320, 319 |

The pairs' ratios are 1.10, 1.19 and 1.32. The leader's 41 µs more fit a read and a write of a link for each request, since a router with 150 writes a second has nothing to batch. It delays little: `network`, `leader_inbox` and `prefetch`
together rose by 0.10 to 0.14 ms, and the waits for the replicas by 0.3 to 0.7 ms. Nothing was changed, because only a batch interval would remove that cost, and the leader already asks for one when it lacks capacity.

200 routers cannot share three cores with the nodes. At 1,000 writes/s they took 2.8 of them, mostly in timers while their calls waited, left the leader 0.1, and nothing was served.

## The windows stay

Credits let a user have 200 ms of work in flight, while the pipeline window and the large window bound the work that another client finds ahead of it.
With both disabled, `bench interference` with ten connections of 1,000 pipelined `ADD`s raised the others' p99 to 176 and 252 ms, against 37 and 33 with them (three nodes on four cores of a busy machine).
Credits of a few milliseconds could replace them only by limiting every pipeline to its scope's latency, so they were kept.
