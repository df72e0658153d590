# Groups of partitions

## Problem

The target is 2,000 consumers at 40,000 writes/s with a p99 delay under 100 ms. Each consumer then gets 20 changes a second, so nearly every change is a page of its own.
After [the shared index](feed-at-scale.md), each page was still a command from the router to a node, on a connection of its own. In a profile at 8,000 writes/s, those commands took 41% of a router's CPU time
and 57% of a replica's. Reading and decoding the log was 10% of the replica's. A named consumer added a second command, two reads and a write, in one of its user's 32 slots.

The least work is one exchange with each client for each page, since a client asks for each. Nothing requires a command at a node for each page.

## Options

| Option | Verdict |
|---|---|
| Delay each page on purpose | Not built. At 20 changes a second, a delay of 50 ms saves about a third of the pages, and takes half of the target |
| The router follows the whole table, and divides it | Not built. 200 routers with a few partitions each would fetch the table 200 times |
| One subscription for all of a user's tables | Not built. Rights, drops and errors are per table, so it needs a protocol of its own. It would also help consumers of different tables |
| **One command for a mask of up to 64 partitions** | A router fetches exactly the partitions that it serves. A group's page stays small, and the groups of a large count still spread over the replicas |

Each partition keeps its own cursor in the router, and a command starts at the earliest. So a partition can join at any position, and two commands may overlap without a repeated change.
A blocked command cannot be extended. Cancelling it would cost a new connection and login for each joiner, so the joiner starts its own, and the two merge at the next reply.

A partition may get a change while its worker is away, so the router buffers up to 16 KiB for it. A first design kept delivered changes too, as a cache. That would have served a user after a revocation,
because nothing asks the node then. A buffer therefore holds only undelivered changes, and only while a command for it is running.

The cursors that arrive during a save go into the next, which is one transaction. The node remembers the versions of the rows that it wrote, so it needs no read. If any cursor cannot be saved that way,
each consumer of the batch sends its own command, as before.

## Measured

`BenchmarkConsumers` in `tests/feed` on 32 quiet cores: three nodes, four routers, 40,000 writes/s of 200 bytes, and 40 tables with 50 partitions each. The delay counts from a write's scheduled start.
Each line is one run of 10 s, and the two builds alternated.

| Case | Build | p50, p99 delay | Write p99 | Cores: nodes, routers |
|---|---|---|---|---|
| Unnamed | Before | 31, 1,585 ms | 1,581 ms | 7.0, 9.8 |
| | After, two runs | 16, 47 ms; 16, 55 ms | 37; 42 ms | 2.9, 4.7; 2.9, 4.6 |
| Named | Before | 117, 277 ms | 61 ms | 6.2, 4.1 |
| | After | 17, 51 ms | 40 ms | 5.6, 6.4 |
| Unnamed, and 100 more that reread the log | Before | 334, 1,993 ms | 1,995 ms | 9.0, 10.7 |
| | After | 22, 108 ms | 93 ms | 7.2, 5.2 |
| 1,000 tables with 2 partitions each | After | 21, 76 ms | 68 ms | 7.0, 9.9 |

Before, the named consumers got only 9,300 pages a second, and now 35,200. The consumers that reread got 411,000 changes a second before, and 540,000 after.

Each change by itself, in single runs on four saturated cores of a shared machine, where only large ratios mean much:

| Change | Case | Before | After |
|---|---|---|---|
| Shared commands | 400 partitions, 8,000 writes/s | p50 20, p99 62 ms; routers 1.33 cores | 13, 33 ms; 1.01 cores |
| Shared commands and saves | The same, named | 65, 155 ms; 3,300 pages/s | 18, 68 ms; 6,900 pages/s |
| The router decodes one change at a time | 300 partitions, 6,000 writes/s, 100 that reread | 6.1 µs of router time for each reread change, the other work included | 5.0 µs. The p99 went from 178 to 544 ms, which led to the next row |
| A group's large page has its own turns | The same | p99 544 ms; write p99 135 ms | 112 ms; 104 ms |

A group's page exceeds 16 KiB after a stall of 36 ms. It then needed one of its user's two turns at the node, behind up to 32 full pages of consumers that had nearly caught up.
Cutting the page at 16 KiB instead would have limited a group to 36 changes for each round trip, and a distant router would have fallen behind for good.

A wrong guess: the first comparison spread 8,000 writes/s over all 40 tables, and showed almost no gain. A group then has two changes in the node's 10 ms between checks, so there is little to share.

## What stands in the way

- **The write's own p99 is now most of the delay.** In each run after the change, the feed's p99 is 8 to 16 ms above it, which is about one check of the node. Why the writes' p99 is 37 to 42 ms here was not examined.
  The generator is one process with 4,000 clients and 5.5 cores.
- **Consumers that reread the log still double the p99, which misses the target by 8 ms.** They take 4.3 more cores of the nodes without any pause, and the writes' p99 rises as much as the feed's. So no queue of the feed is the cause.
- Consumers of different tables share no command. At 1,000 tables they meet the target, with more than twice the cores.
