# Where a healthy write waits, and puts against Valkey

All figures are from 32-core machines that ran nothing else. Times are in ms.

## The main job

Nine nodes and six routers on tmpfs, 60,000 connections, 90,000 writes/s, 300,000 bookings, 8 s. Two runs had a p50 of 4.9 and a p99 of 13.6 and 13.4, before and after [the overlay's](overlay-expiry.md) and [the reads'](reads-by-frames.md) changes.
Two more runs before those changes had 7.2 and 32, and 6.1 and 28; each was the first of its kind on its machine, and neither was diagnosed. The aims of 4 and 10 are **missed**.

| Stage | Mean | Mean in the slowest 1%, in both runs |
|---|---|---|
| The generator's `scheduling` | 0.19 | 0.4, 0.4 |
| `earlier_requests` | 0.76 | 5.8, 4.9 |
| The router: `gateway_queue`, `send`, `reply_queue` and `remainder` | 1.96 | 3.4, 4.1 |
| `network` | 0.58 | 1.4, 1.3 |
| The leader: `leader_inbox`, `prefetch` and `sequence` | 0.38 | 0.8, 1.2 |
| `frame` | 0.25 | 0.4, 0.8 |
| The replicas: `majority` and `rule` | 1.47 | 3.8, 3.2 |

**`earlier_requests` is no queue.** The guess was that a request waits for unrelated ones of its link or batch. But the generator times that stage, and it is the amendment's own `GET`: a fifth of the writes, times a read of 3.8 ms.
The slowest 1% are mostly amendments, so every stage of the router and the network counts twice there. On the leader, only a connection's own requests are ordered, and `prefetch`, which includes that wait, is 0.05.

**What the leader could still save** is about 0.5 ms, by estimate. Its loop is 75% busy even at this rate, because of the passes' fixed costs and the sends, so a batch waits about 0.15 ms for it. `network` holds the wakeups of a link's reader and writer.
`frame` is half of `batch_interval`. A read waits for a frame and its majority, about 1 ms, which no protocol without a trusted clock can remove: a query would take most of that, and cost more CPU time.

## The kernel's placement of threads

Every stage was two or three times as long as its work, with half of the cores idle. This virtual machine's kernel has the option `sched_vcpu_pack`, and [threads were known to wait in its run queues](thread-wakeups.md#what-remains).
So [the controlled comparison](router-threads.md#the-controlled-comparison) also changed the processes' CPU affinity in some of its slots: two cores for each router, six for the leader, eight for all replicas and six for all generators.
Times are medians of the five runs with under 4% steal.

| Stage, mean | Shared cores, flushes of 64 | Shared cores, flushes of 16 | Separate cores, flushes of 64 |
|---|---|---|---|
| The generator's `scheduling` | 0.20 | 0.19 | 0.18 |
| An amendment's read, over all writes | 0.87 | 0.78 | 0.61 |
| `remainder`: both sockets' queues, the reply's write and the generator's read | 1.58 | 1.36 | 1.19 |
| The router: `gateway_queue`, `send` and `reply_queue` | 0.76 | 0.61 | 0.52 |
| `network` | 0.67 | 0.58 | 0.39 |
| The leader, with `frame` | 0.65 | 0.61 | 0.47 |
| `majority` | 0.84 | 0.82 | 0.64 |
| `rule` | 0.83 | 0.71 | 0.74 |
| **p50 of a write** | 5.77 | 5.02 | 4.19 |
| **p99** | 14.5 | 13.3 | 11.0 |

**The largest part is the sharing of cores, about 1.5 ms.** It is in every stage that wakes a thread, and removing it saves no CPU time. The processes of a real deployment do not share cores in this way.

A second machine, with at most 0.1% steal, compared coarser divisions in four runs of 24 s, all with flushes of 16. The first run followed the machine's start, and its replicas were slow for a reason that was not diagnosed.

| Separate cores for | p50 | p99 |
|---|---|---|
| **Nothing** | 4.65, 4.33, 4.61, 4.31 | 13.2, 10.8, 13.7, 11.4 |
| The generators | 5.34, 4.28, 4.07, 4.27 | 14.1, 11.1, 9.9, 11.4 |
| All routers, all nodes, and the generators | 7.57, 3.93, 3.94, 3.96 | 21.7, 10.3, 11.1, 10.8 |
| Each router, all nodes, and the generators | 6.26, 3.64, 3.40, 3.56 | 15.5, 10.1, 8.4, 9.5 |
| The same, and the leader apart from the replicas | 5.41, 3.16, 3.49, 3.11 | 18.1, 8.4, 11.0, 8.6 |
| Nothing, but each router stays on two cores | 4.80, 4.13, 3.81, 3.82 | 13.7, 11.4, 9.0, 9.9 |

So the aims of 4 and 10 ms are within reach only with separate cores, and **are missed as the main job runs**. `quorate dev` sets no affinity: every division was worse in the first run, probably because a process could not borrow cores.
It would also cap the peak, any node may lead, and clusters on one machine would collide.

**The generator's share** is its `scheduling`, and probably about as much again in `remainder`, since it reads replies in the same rounds. Without its pause of 200 µs between rounds, `scheduling` fell by only 0.05 and the p50 rose by 0.1 to 1.0:
the generators then took 10 µs more, and the routers had to wake them for each reply, which took 9 µs. So the pause stays.

**An amendment's read** takes 3 to 4 ms for a fifth of the writes. It hardly moves the p50, and is about 40% of the slowest 1%. Its path is a write's without the wait for the last replica, so it fell with the rest.

## Puts under `all`

Nine nodes on one disk, 4,096 writes of 1 KB in flight, 10 s.

| System and generator | 1,000 writes/s | p50 | The device's MB/s |
|---|---|---|---|
| Valkey with `WAITAOF`, `peerbench` | 79, 73 | 46, 54 | 737 in the second |
| Quorate, `peerbench` | 161, 160 | 23, 23 | 864 in the second |
| The same on tmpfs | 198 | 20 | |
| Quorate, `quorate bench` for 8 s | 205 | 20 | 1,036 |
| The same with `batch_interval=2ms` | 212 | 19 | 1,089 |

That is 2.0 and 2.2 times Valkey, and the aim of 4 is **missed**. Two limits stand in the way:

- **The device.** With `quorate bench`, 12.8 of the 19.7 ms are `majority` and `rule`, and 13 of the 32 cores are busy. The nine nodes write 5.1 kB for each put, so four times Valkey would need 1,500 MB/s.
  That is the log and the value log, once on each node. Only writing each value once would lower it much.
- **Probably the generator.** `peerbench` takes 35 µs a write and has 8 threads, which bounds it near 230,000/s. It reached only 198,000 on tmpfs.
