# New calls pass a failover's backlog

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
