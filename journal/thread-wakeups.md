# Handoffs, sockets and the Go runtime

## Problem

Client sockets, compression, the gateway's loop and the Go scheduler cost 80 of a write's 185 µs. The aim was half of that. **It was missed:**
at 90,000/s they cost 69 to 83 µs (three runs with 7 to 26% steal), and 43 to 52 µs on a saturated replica.

Most figures here are from one replica of three that has a gateway's share of the main job: 6,700 connections and 10,000 writes/s. Variants
ran side by side on a shared machine with a load average of 20 to 70, so only their difference counts.

## The sockets are at their roofline

A C program that reads 1,100 bytes and writes 250, in one round per millisecond at 10,000 requests/s; µs per request in three runs:

| Connections | `epoll_wait` | Read | Write | All CPU |
|---|---|---|---|---|
| 6,700, the client polls | 1.8–2.0 | 1.8–1.9 | 14.0–15.6 | 19.1–20.7 |
| 6,700, the client blocks | 1.6–1.9 | 1.6–1.9 | 15.3–16.9 | 20.0–20.6 |
| 64 | 1.2–1.5 | 2.9–3.2 | 9.1–10.0 | 15.3–16.8 |

A node spends 26 to 30 µs per write on the same three calls, and the workload's reads add to the number of requests. On loopback, 58% of
the write is the delivery to the client, which runs inside the call; that includes 15% for waking it. The poller reads each ready socket
once, and re-arms none. No socket option was tried, since so little is left. Only fewer sockets help: behind a router, a node's whole
client side took 12 µs per write, and the router pays for the sockets.

## Handoffs

The scheduler took 24% of that replica, in 1.5 thread switches per write. With `GOMAXPROCS` of 6, 2 and 1, it used 132, 106 and 77 µs per
write. That looked like the bound on removing handoffs, so:

- A goroutine that brings an event to an idle loop makes the pass itself, and writes the first two messages.
- Deadlines are a `timerfd` that a goroutine reads, instead of a Go timer with a `timerfd` beside it.
- The poller sleeps on such a timer, instead of being woken by the loop.

| Load | Measure | Before | After |
|---|---|---|---|
| 100 writes/s, tmpfs | Thread switches per write | 48, 44, 46 | 20, 18, 17 |
| | CPU per write, ms | 2.5, 2.3, 2.6 | 1.6, 1.4, 1.5 |
| | p50; p99, ms | 2.3, 2.4, 2.1; 8.4, 7.6, 5.7 | 2.1, 2.0, 1.8; 7.8, 8.1, 5.3 |
| 10,000 writes/s | Scheduler, µs per write | 20, 29 | 15, 22 |
| | The runtime's monitor thread | 0.6, 0.5 | 3.3, 3.7 |
| Nine nodes, 90,000/s, 12 to 15% steal | CPU per write, µs; one run, without and with the first change | 182 | 185 |

So it helps a lightly loaded node, and **gains next to nothing in the main job**. The guess was wrong. Under load, a spinning thread had
probably been catching most handoffs. What remains is about one switch for each round, reply batch, frame, sync and apply. One thread is
cheaper because it falls behind and merges those events; its p99 was 213 ms. The monitor thread now finds the process idle more often, and
each log write then restarts its polling every 20 µs.

A risk: while a borrowed goroutine makes a pass that wakes nobody, no thread may be polling the network. That is why the poller no longer
blocks in `epoll_wait`, and why a borrowed goroutine starts no pass after 200 µs.

## Pacing

The poller used to wait until the gateway's next batch time, which each batch moved on. Steady traffic from connections outside the poller
(pipelines, large commands, first commands) could thus keep it from reading at all. This was found by reading, not in a measurement. Now the
time is fixed after each round, and the round's calls leave at once, together with any others. A pipeline's first 2 KiB also left in a batch
of their own, so that the rest waited an interval; they are now dispatched together. Neither change was measured by itself.

## Settings that did not help

Nine nodes at 90,000/s on a machine of their own, at `2f4b5ad`; two runs with under 1% steal. In a third set the first row had 10% steal
and refusals, the second gave 208 µs and 35 ms, and the last had a p99 of 549 ms.

| Setting | CPU of the nodes per write, µs | p99, ms |
|---|---|---|
| Default | 203, 218 | 37, 30 |
| `batch_interval=1ms` | 204, 194 | 34, 31 |
| `gc_headroom=2GiB` | 217, 208 | 35, 30 |

The last collections of those default runs took 3 to 7 ms, with pauses of at most 1 ms, and making them rare left the p99 as it was. Under
12 to 23% steal, `batch_interval=2ms` took 161 µs against 185 and added 1.7 ms before the read, and `GOMAXPROCS=3` took about 150 µs with a
p99 of 141 to 258 ms. Huge pages for the heap changed nothing beyond 5%, again.

## Pipelines

`put` peaks in 1,000 writes/s, at a load average of 50 to 70, in runs of 3 or 4 s. The other work on the machine decides these figures.

| Writes in flight | Valkey, one run | `44ae66e` | Now | CPU per write before and now, µs |
|---|---|---|---|---|
| 256 | 10 | 54 | 54, 43 | 190; 139, 181 |
| 4,096 | 49 | 175 | 153, 165, 71 | 77; 49, 63, 73 |
| 16,384 | 77 | 244, 103, 205 | 139, 124, 101, 223, 189 | 53–91; 49–69 |

At 256 in flight, 3.2 of 4.8 ms are the replicas' syncs. The gateways' own stages take under 0.5 ms there.

## A drain beside a light load

At 100 writes/s just after a preload, p99 was 10 ms. Every second had a maximum of 4 or 5 ms, except those in which the nodes drained the preload from their write buffers. It was the same on tmpfs, and
in an execution trace no goroutine waited. So the wait was the kernel's: this one probably wakes a thread on the drain's processor although 30 are idle, and it ticks every 4 ms.

| The drain's thread | p99 in ms, every run on a quiet machine | Verdict |
|---|---|---|
| Ordinary | 7.9, 10.8, 10.4, 13.8, 10.1, 9.0, 12.7 | |
| `SCHED_IDLE` | 4.7; 5.3 on tmpfs | Not kept: on a busy node it would starve while it holds a lock, or while a collection waits for it |
| **A longer time slice,** 100 ms in these runs | 6.9, 6.0, 5.3, 6.4 | Kept, with 20 ms. It keeps its share. No change shows at 90,000 writes/s |
| The same for Pebble's flushes and compactions | 8.1, 5.6, 5.4 | Not kept: no clear gain, and a sixth more CPU |

## What remains

- The same code costs little more than half as much per write on a saturated replica, so CPU per write at a fixed rate largely measures
  the batch size. As stages got faster, batches shrank, and the total did not fall. Only latency buys larger batches.
- In the runs with steal, a replica's threads waited on the kernel's run queues as long as they ran, with 19 of 32 cores busy. This virtual
  machine's kernel has the option `sched_vcpu_pack`. How much of the latency that causes was not measured.
- The first-step share at 90,000/s was back at 99.7 and 99.9% in the default runs; what had lowered it was not isolated. The pipeline window
  applies only to a connection with 16 unanswered operations, so it is no likely cause. It does slow a `put` peak for its first 2 s, probably
  because each connection's first commands look interactive.
