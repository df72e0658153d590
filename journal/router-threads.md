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
| **Start no goroutine for up to 64 connections, and flush after the loop is released** | Chosen. One thread works while it keeps up. When it does not, rounds grow beyond 64 and are spread as before |

A flush of 64 replies takes 1 ms. Inside the loop's pass it would keep the poller's calls waiting, and wake a third thread for them. So `eventloop.Loop.RunAfterPass` runs it on the same goroutine, after the pass.

The bound decides the latency of a router that one thread cannot serve. These are two routers with 45,000 writes/s and 10,000 connections each, one run each:

| Connections without a further goroutine | CPU | p50 | p99 |
|---|---|---|---|
| 32 reads, 16 replies | 55.4 | 10.1 | 29.7 |
| **64** | 51.9 | 9.9 | 27.4 |
| 256 | 48.7 | 18.4 | 46.6 |

## Result

The machine for the chosen rule in the main job was mostly noisy. One run each:

| Steal | Former rule: CPU | 64 connections | And the flush after the pass | `GOMAXPROCS=1` |
|---|---|---|---|---|
| 27 to 29% | 73.8 | | 65.0 | 55.1 |
| 16% | | 67.1 | 65.1 | 54.6 |
| 0.7% | | | 55.4, with 2,500 switches a second | |

So the rule gains about 8 µs, and the flush after the pass at most 2 of those. **Its effect on the main job's latency is not established.** The last row had a p50 of 6.1 and a p99 of 16.1, without a quiet run of the former rule on that machine.

One router on three cores of a shared machine, which it shared with one node, at 12,000 writes/s with 10,000 connections, alternated. The second build has the prefetches too. With TLS, the first build's runs had 5 to 6% steal and the
second's 0 to 2%, which flatters the gain.

| Build | CPU | p50 | CPU with TLS and a login |
|---|---|---|---|
| b9fcb874 | 52.7, 54.8, 56.0 | 1.52, 1.57, 1.50 | 66.0, 68.9, 67.4 |
| Now | 47.2, 50.8, 50.6 | 1.38, 1.49, 1.39 | 55.8, 52.0, 56.1 |

**What stands in the way.** Of about 50 µs, 38 are [the sockets, the rounds and Zstandard](router-cache-misses.md#the-roofline-questioned). The rest is spread over a hundred functions. Two threads still overlap part of the time, which is the
7 µs between this rule and `GOMAXPROCS=1`.
