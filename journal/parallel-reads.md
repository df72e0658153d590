# A default read in one round trip

## Problem

A default read goes to the leader, which then [confirms its epoch](clocks.md) with a majority. That is two round trips in series, and an amendment begins with such a read.

## Options

| Option | Verdict |
|---|---|
| The lease alone | `trust_clocks`. Wrong if a clock stops |
| The members answer the leader's query to the gateway | Not built. One and a half round trips, with the same links as the last option |
| A router has its nearest node ask the members | Not built. It gains only if that node is much nearer than the leader |
| The gateway alone confirms | Not built. A router may reach only one node, and never reaches the witness |
| **The gateway and the leader both confirm, and the first wins** | Built, as `parallel_reads` |

The leader sends a read's rows at once, and says from which tag on its replies are unconfirmed. The gateway holds them until a later reply withdraws that, or until a majority has answered its own query.
Gateways answer, because they already have the routers' links and the latest state. An answer counts only for the query's roster, and the leader's must be among them, so two membership changes cannot separate the majorities.
Errors, such as a conflict, still wait on the leader.

## Measurements

In the simulator, with 30 ms between groups, a read from another group takes one round trip instead of two, and two if the queries are lost.

Ten nodes and the generators on six cores of a shared machine with 8 to 32% steal, `booking` for 3 s, alternated. The cores were saturated in the rows with 6,000 writes/s or more.
The delay applies only between nodes, so those rows have direct clients. Medians are in ms.

| Between groups; writes/s | Design | Read | Write | Nodes' cores |
|---|---|---|---|---|
| 3 ms; 300 | Serial | 17, 20, 14 | 24, 30, 19 | 1.4, 1.5, 1.5 |
| | Parallel | 12, 14, 11 | 24, 29, 23 | 1.4, 1.5, 1.5 |
| 3 ms; 6,000 | Serial | 50, 262, 51 | 64, 299, 66 | 2.2, 1.7, 2.2 |
| | Parallel | 40, 360, 63 | 71, 401, 99 | 2.5, 2.0, 2.3 |
| 30 ms; 6,000 | Serial | 87, 86, 72 | 94, 90, 75 | 2.6, 2.5, 3.3 |
| | Parallel | 61, 141, 48 | 104, 213, 85 | 2.9, 2.3, 3.1 |
| None; 10,000 through four routers | Serial | 12, 18, 7 | 16, 24, 9 | 3.7, 3.3, 4.6 |
| | Parallel | 12, 13, 8 | 22, 23, 15 | 4.1, 4.0, 4.6 |

The main job on a 32-core machine that ran nothing else, six routers, 18 s, at 9c8fb22. The first parallel run had 13% steal.

| Design | Read p50 | Write p50 | Write p99 | CPU per write, µs |
|---|---|---|---|---|
| Serial | 5.5, 4.7, 4.3 | 9.9, 7.4, 6.2 | 30, 18, 15 | 180, 168, 158 |
| Parallel | 9.5, 4.2, 3.8 | 22, 9.3, 8.3 | 69, 23, 21 | 191, 226, 223 |

## Decision

It is off by default. A round of the leader is 18 packets for all gateways, and a gateway's is as many for itself: ten busy routers add up to 180,000 packets a second to the leader's 9,000.
Reads were a quarter faster at a low rate, but under load writes were slower in eight of nine pairs. It suits distant groups, where a round trip is worth more and the queries are rarer. It has not run on separate machines.

The oracle had failed any rows that a deposed leader sent for a later call. Unconfirmed rows now fail when the gateway passes them to the client.

With the option on for every seed, 5,600 fresh seeds passed; it stays on in two of eleven. A directed test fails if the gateway does not hold the rows, or if a node answers after its seal. No test removes the roster's conditions.
