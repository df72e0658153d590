# One reservation for work in progress

## Problem

[The memory budget](memory-budget.md) gave each queue a share, but the work between the queues had private counts or nothing: eight edit jobs at any size of node, a permit for ranges, and no bound for queries, prefetch or projections.
At 0.5.0, one client's requests within the documented limits killed nodes of 400 MiB in six ways. A fifth of the previous round's bugs were a resource that one path estimated by itself.

## Design

`fairshare.Memory` has an eighth of `memory`. Work reserves bytes before it allocates them. It is two of the existing `fairshare.Queue`, whose waiters got a weight, so users take turns as they do elsewhere.

| Question | Choice | Not chosen |
|---|---|---|
| What does a state machine do? | It gets a callback in its next `Advance`. The order of grants follows from the order of calls, so the simulator stays deterministic | Blocking in the worker. The simulator runs work inline, and 64 blocked workers would starve small writes. `x/sync/semaphore` can only block, and knows no users |
| Work above the limit? | It runs alone | A refusal would lower a documented limit on small nodes |
| Small work behind large? | An eighth is only for reservations up to 1 MiB | In one queue, either small work waits for large, or passes it until that starves |
| Slow readers, idle connections, retained catalogs? | They stay outside, each in a share of `memory` that can be taken back | A holder that waits for a client would block every large request |
| An ordinary write or read? | It reserves nothing. The number of workers bounds a read of up to 64 KiB | A mutex and an allocation for each request |

A reservation needs the size in advance, and a read's size is unknown. But each read already has a byte limit, and is deferred to a larger one. So the store now loads nothing much beyond that limit, and the limit gives the estimate.
A range ends at the pointer to a row above 128 KiB, which replaces the permits of F715. A point read has no pointer, and needs its block for the row's version, so those blocks have the only private bound that is left in the store.

Two seeded tests compare the bytes allocated with the bytes reserved, for the most expensive reads and HTTP replies. They check the estimates, which are still per kind of work.

## In control groups

Three nodes of 400 MiB, version 1, on a shared machine with a load average of 40 to 70. Each load ran once for 6 to 8 s, beside another user's small writes, none of which failed. The peaks include about 41 MiB of the program's file.

| Load | Leader's peak, 4 threads | 16 threads | Router's peak |
|---|---|---|---|
| 400 unread HTTP pages of control characters | 333 MiB* | 296 MiB | 288 MiB |
| 2,000 connections with unread `GET ... FIELDS` | 335 MiB* | 340 MiB* | 289 MiB |
| 500 connections that read rows of 1 MB | 348 MiB* | 363 MiB | 287 MiB |
| 300 connections that query those rows | 350 MiB* | 371 MiB | 289 MiB |
| 5,000 incomplete headers | 347 MiB* | 359 MiB | 288 MiB |
| 16,000 idle HTTP connections | 301 MiB* | 247 MiB | 285 MiB |

The runs with * precede the second version of the fixes for [headers](bugs/f1070-incomplete-http-headers-exceed-memory.md) and [the encoder](bugs/f945-unread-fields-exceed-memory.md). All precede the reservation for the leader's own reads, and the router's final limits.

Six or seven of such loads at once failed no small write either, but left little room:

| Target | Loads | Peak | Result |
|---|---|---|---|
| Leader of 400 MiB | 4 | 352 to 423 MiB | No kill. The leader changed in at least one |
| Leader of 2 GiB | 3 | 1.1 to 1.3 GiB | No kill. The leader changed in both runs. The one whose log I read was a handover because it was slower than the others |
| Router of 400 MiB, with full queues and a heap limit that followed the live heap | 1 | | **Killed** |
| Router of 400 MiB, with smaller queues and a heap limit of at most 300 MiB | 8 | 251 to 429 MiB | No kill |

I had assumed that a bound on the live bytes suffices. Two kills that remained after the first fixes were of garbage: a flood whose holders were replaced at once, and a router whose heap limit equalled its control group's.
