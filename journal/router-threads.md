# How many threads a router should use

**Problem.** The roofline of [a router's CPU time](router-cpu.md) counts only system calls and compression. On two pinned cores a router took about 52 µs for a write, but in the main job on 32 cores it took 62 to 67.
There, each router's threads were switched 6,000 times a second for 15,000 writes, and waited in the kernel's run queues for 65% of the elapsed time, although half of the cores were idle.
So a second thread mostly runs after the first instead of beside it, and it costs a wakeup and cold caches.

All figures are from `tools/peerbench/scripts/run-routers.sh` on 32-core machines that ran nothing else: nine nodes on tmpfs, six routers, 60,000 connections and 90,000 writes/s, in runs of 4 or 5 s. A temporary build
chose the variant. Times are in ms, and CPU is the routers' in µs per write.

| Variant, with under 2% steal | CPU | Switches a second | p50 | p99 |
|---|---|---|---|---|
| A goroutine for each 32 reads and each 16 replies, on 12 threads | 64.8, 62.1 | 6,200 | 5.0, 4.7 | 15.6, 12.5 |
| For each 8 reads and each 4 replies | 75.4 | 9,200 | 4.5 | 15.0 |
| `GOMAXPROCS=2` | 58.3 | 3,800 | 4.7 | 13.2 |
| `GOMAXPROCS=1` | 48.1 | 1,500 | 4.4 | 13.1 |
| Batches every 1 ms instead of 0.5 | 59.0 | 6,200 | 5.0 | 12.0 |

One thread was both the cheapest and the fastest. But it serves only about 20,000 writes/s, and one large reply or a collection stops all its clients.

## Options

| Option | Verdict |
|---|---|
| Change `GOMAXPROCS` with the load | Not built. `runtime.GOMAXPROCS` waits for a running collection, so a router that met one on a single thread would stay there for all of it. That is the worst second, which matters more than 7 µs |
| One goroutine for the link and the poller | Not built. The runtime already runs the goroutines of its poller on one thread, as long as nothing readies a second one |
| **Start no goroutine for up to 64 connections, and flush after the loop is released** | Chosen for reads. One thread works while it keeps up. When it does not, rounds grow beyond 64 and are spread as before. For flushes it [lost later](#the-controlled-comparison) |

A flush of 64 replies takes 1 ms. Inside the loop's pass it would keep the poller's calls waiting, and wake a third thread for them. So `eventloop.Loop.RunAfterPass` runs it on the same goroutine, after the pass.

The bound decides the latency of a router that one thread cannot serve. These are two routers with 45,000 writes/s and 10,000 connections each, one run each:

| Connections without a further goroutine | CPU | p50 | p99 |
|---|---|---|---|
| 32 reads, 16 replies | 55.4 | 10.1 | 29.7 |
| **64** | 51.9 | 9.9 | 27.4 |
| 256 | 48.7 | 18.4 | 46.6 |

## The first result

The machine for the chosen rule in the main job was mostly noisy. One run each:

| Steal | Former rule: CPU | 64 connections | And the flush after the pass | `GOMAXPROCS=1` |
|---|---|---|---|---|
| 27 to 29% | 73.8 | | 65.0 | 55.1 |
| 16% | | 67.1 | 65.1 | 54.6 |
| 0.7% | | | 55.4, with 2,500 switches a second | |

So the rule gains about 8 µs, and the flush after the pass at most 2 of those. These runs did not establish its effect on the main job's latency. The last row had a p50 of 6.1 and a p99 of 16.1, without a quiet run of the former rule on that machine.

One router on three cores of a shared machine, which it shared with one node, at 12,000 writes/s with 10,000 connections, alternated. The second build has the prefetches too. With TLS, the first build's runs had 5 to 6% steal and the
second's 0 to 2%, which flatters the gain.

| Build | CPU | p50 | CPU with TLS and a login |
|---|---|---|---|
| b9fcb874 | 52.7, 54.8, 56.0 | 1.52, 1.57, 1.50 | 66.0, 68.9, 67.4 |
| Now | 47.2, 50.8, 50.6 | 1.38, 1.49, 1.39 | 55.8, 52.0, 56.1 |

**What stands in the way.** Of about 50 µs, 38 are [the sockets, the rounds and Zstandard](router-cache-misses.md#the-roofline-questioned). The rest is spread over a hundred functions. Two threads still overlap part of the time, which is the
7 µs between this rule and `GOMAXPROCS=1`.

## The controlled comparison

The published runs had a p50 of 5.1 to 6.3, against 4.7 to 5.3 before this rule. So a temporary build switched among the variants every 300 ms, in all processes of one cluster, in six runs of 28 s of the main job with 300,000 bookings.
Each cell is the median of a variant's slots in one run, from the 4,000 writes a second that carry stage times. The five runs have 0.7, 0.2, 0.5, 1.1 and 3.2% steal. The sixth had 21%, refused writes and ranks nothing.

| Serial reads; serial replies; replies per goroutine | p50 | p99 | Routers' CPU, range | Leader's CPU, range |
|---|---|---|---|---|
| 64; 64; 16, the rule above | 5.46, 5.49, 5.77, 6.03, 5.95 | 13.8, 13.5, 14.5, 16.0, 14.9 | 50–54 | 35–38 |
| 32; 64; 16 | 5.45, 5.12, 5.84, 6.59, 6.49 | 14.2, 12.7, 14.9, 16.6, 17.3 | 52–59 | 35–40 |
| **64; 16; 16** | 4.99, 5.01, 5.02, 5.23, 5.08 | 13.3, 13.6, 11.8, 14.0, 12.9 | 57–63 | 38–41 |
| 64; 16; 64 | 4.84, 5.15, 5.26, 5.35, 5.34 | 13.1, 14.2, 13.8, 14.4, 12.5 | 56–61 | 36–41 |
| 64; 0; 64 | 4.80, 4.59, 4.93, 5.27, 5.30 | 13.4, 12.8, 12.2, 13.4, 13.5 | 59–65 | 37–42 |
| 32; 16; 16, about the former rule | 4.65, 4.98, 4.95, 5.48, 5.56 | 11.4, 13.3, 12.8, 14.6, 14.1 | 58–64 | 38–40 |
| 16; 8; 8 | 4.68, 5.01, 5.15, 5.53, 5.45 | 11.5, 13.9, 13.1, 13.6, 14.4 | 65–70 | 40–42 |

**The suspicion was right, for the flush alone.** A router's one thread was 78% busy, and during a flush no thread read the leader's next replies or the next round. The bound on reads costs no latency.
Flushing more than 16 replies on other goroutines lowers the p50 by 0.5 to 0.9 ms and the p99 by about 1.5. It costs 8 µs in the routers and 3 on the leader, which gets more batches. **It is chosen,** because latency is the main job's first measure.
No variant gains latency without that cost, and smaller groups gain nothing more.
