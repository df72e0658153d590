# The order of a failover's backlog

The first sections describe 0.5.0. [The last one](#order-of-arrival-except-for-the-write-after-a-read) has the present design.

## Problem

With the leader killed at 90,000 writes/s, the worst 1 s p99 was 1.4 to 1.9 times the write gap. The target is 1.3.

The new leader accepts writes 10 ms after the epoch has begun, and then serves about 210,000 writes/s. In order of arrival no request should wait much longer than the gap.
But in the slowest 1%, the stage `earlier_requests` was as long as the wait in the gateway. Those are amendments, which read a booking and then write it.
The read waits for the gap, and the write then joins the end of the backlog. With a load of λ and a capacity of C it takes the gap times 1 + λ/C, which is 1.43 here, plus the start.

So the order had to change. The capacity would have to be 300,000 writes/s otherwise.

## Design

A stream that opens with 256 small calls waiting puts them in a separate queue, the backlog, with a small window. New calls of other sessions pass it. The leader's queue stays short, and the backlog drains at C − λ.
While that exceeds λ, no call of the backlog waits longer than the first. The window grows with every sequenced byte, so new calls cannot starve the backlog. This replaced the slow start, which had moved the whole backlog to the leader in three round trips.

## Measurements

Nine nodes and six routers on tmpfs, 60,000 connections, 90,000 writes/s, on a 32-core machine with 0 to 14% steal. A temporary build switched the order between runs of 5 s on one cluster. No run had an error.
Each cell is the worst 1 s p99 and the gap, in ms.

| Order; first window; growth per sequenced byte | Three runs | Ratios | p99 of the writes due in the first 100 ms |
|---|---|---|---|
| Arrival; 64 KiB; 1 | 332 / 204, 262 / 182, 244 / 173 | 1.63, 1.44, 1.41 | 360, 307, 274 |
| New calls first; 32 KiB; 1/8 | 238 / 173, 377 / 252, 236 / 172 | 1.38, 1.50, 1.37 | 340, 471, 332 |
| New calls first; 64 KiB; 1/4 | 242 / 194, 496 / 221, 283 / 217 | 1.25, 2.24, 1.30 | 332, 598, 385 |
| **New calls first; 128 KiB; 1/4** | 258 / 210, 262 / 213, 225 / 177 | 1.23, 1.23, 1.27 | 373, 373, 307 |

The run with 2.24 had the most steal. The former slow start had 1.45, 1.37 and 1.87 in an earlier set, with 4 to 8% steal.

**The last column did not improve.** A write cannot pass the calls of its own connection, and by calculation a quarter of the connections have a second one in the backlog. Those amendments waited for the whole drain, which now ends later.
So the backlog is now sorted by session, and a new call passes it once its session has no call left in it.

That final form was measured only scaled down: three nodes and one router on four cores of a shared machine, at 12,000 writes/s with 8,000 connections and 2 to 14% steal. The five runs of each build were consecutive, not alternated.

| Build | Worst 1 s p99 over the gap | p99 of the first 100 ms over the gap |
|---|---|---|
| Slow start | 1.19, 1.15, 1.13, 1.33, 1.43 | 1.43, 1.39, 1.30, 1.53, 1.70 |
| New calls first, sorted by session | 1.01, 1.41, 1.21, 1.15, 1.04 | 1.03, 1.57, 1.34, 1.27, 1.09 |

The simulator rarely has 256 calls waiting. A build with a backlog from two calls on and a first window of one byte passed 300 seeds from 810,000,000.

## A cluster that is short of CPU

One earlier run, on the former store and with 10% steal, had refused 288,276 writes after a failover. I expected an overload that sustains itself, and **could not reproduce one.**

| Run | Result |
|---|---|
| 20 cores, 79% busy, the leader down for 5 s; order of arrival | 348 / 218. The p99 was normal 0.6 s after the kill, with no error |
| The same, new calls first with 64 KiB | 287 / 188, and normal after 0.5 s |
| 32 cores with 22% steal, a p50 of 565 ms; the former slow start | A worst window of 1.7 s, and no error in 6 s |

In that earlier run the slowest requests spent most of their time reading rows, and the successor's cache was cold. So its capacity was probably below the load for those 20 s. That is a guess.

## The gap

It is the rest of a lease of 200 ms, and 10 ms of election. A shorter lease would fail over on the stalls that these machines have ([lease and failover](lease-and-failover.md)), so it stays.

## Order of arrival, except for the write after a read

On separate machines the worst window was 2.6 times the gap. The design above holds only while C − λ exceeds λ, and there the leader's loop was 86% busy without any fault.

A temporary build reproduced it on 22 cores: five data nodes, ten routers with 6 ms added to their round trips, 60,000 connections and 90,000 writes/s. A spin of 2.5 µs for each request stood for a slower leader. It had four causes.

| Cause | Change |
|---|---|
| Every new call passed the backlog, whose last call therefore waited the gap times λ/(C − λ) | New calls join the backlog. Only a write that directly follows the answer to a read passes it, and the calls that wait for credit. So does a client's probe |
| A read weighs 16 KiB, so the first window of 128 KiB held about 25 calls for each round trip | It is an eighth of the backlog |
| The window grew whatever the leader's queue. That queue delayed the passing calls, and lowered the credits | It grows by a half of a batch that has met no queue, and otherwise by 1/32 |
| The failover took a different part of each router's samples. That lowers a rate by up to 37% in the model of `flow/overload`, and the rates divide a busy leader | Those samples do not count |

Each cell has the worst 1 s p99 over the gap, for three kills on one cluster. The gaps were 217 to 278 ms, and no run had an error. The builds were not alternated, and the capacity varied between the kills.

| Build | With the spin | Without |
|---|---|---|
| The design of 0.5.0 | 1.88, 1.71, 1.96 | 1.45, 1.37, 1.37 |
| The first two changes | 1.61, 1.53, 1.30 | |
| The first three | 1.73, 1.48, 1.36; again 1.20, 1.47, 1.35 | 1.09, 1.14, 1.29 |
| Those, and the write takes its connection's earlier calls along | 1.42, 1.31, 1.50 | |
| That, and the fourth | 1.13, 1.21, 1.26. With 3.2 µs: 1.33, 1.59, 1.28 | |
| **The four changes** | With 3.2 µs: 1.20, 1.23, 1.45 | 1.16, 1.11, 1.10 |

**A wrong guess** was that the remaining tail were amendments whose connection has another call in the backlog. Taking those calls along gained nothing; the commit "Let the write after a read take its connection's earlier calls along" has it.
The tail is the slowest router: in one sample of 100 ms, one was served 1,100 calls and another 2,900.

**Cost.** A new call now waits for the backlog, for less than the gap. So the median is raised for longer, while the p99 is lower.

### The mean of `gateway_queue` is the failover's

On separate machines that stage had a mean of 3.2 ms, and 148 ms in the slowest 1%, over a run with a kill. Such a run of the setting above had 3.1 and 196 ms, with a median of 0.2. The calls wait there while no leader exists.
A healthy write waits for the batch interval instead, in its socket. With four batches in flight that is 2 ms, or 18 writes of such a router. It stays, because a batch costs the leader about as much as ten writes.

### A paused replica

On separate machines the worst window around a pause was 231 ms. **No mechanism that multiplies the scope's timeout was found.** In the setting above, with a spin of 3.2 µs, three pauses had worst windows of 49, 37 and 38 ms, against a healthy p99 of 28.
In the simulator, with nine nodes and a healthy median of 14 to 20 ms, no write of the first second took over 46 ms. That covered each fan-out, links of four times the log's rate, and two other replicas that stopped for up to 60 ms at a time.
The leader of that run had a healthy p99 of 60 to 95 ms, so its loop is the remaining suspect.
