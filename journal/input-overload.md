# Overload of the server's own CPU

## Problem

[Admission](overload.md) assumed that the cluster is the bottleneck: the server reads everything, and judges by its backlog. At five times the capacity of a router on one core, that assumption fails ([F310](bugs/f310-overload-stops-all-writes.md)).
In the stress test, 0.4.0 had a goodput of 26%, reached 1 GiB, and did not recover. The router used its whole core while the leader used 0.06.

**What one core allows.** A read and a write of a socket cost 20 µs, however many requests they carry. Refusing 80,000 requests a second one by one would take 1.6 cores. So no refusal is cheap enough unless requests wait
in their sockets and share those calls. With 4,000 connections that are read once a second, the sockets take 8% of the core.

## Design

| Part | What it replaces |
|---|---|
| The poller is edge-triggered, and keeps the readable connections in its own queue. So it knows how long each has waited, without reading it | Rounds of up to 4,096 connections, in the kernel's order |
| Each user's open loops, and that user's other connections, have a FIFO queue and an equal part of each round | One order for all |
| After a round that leaves a backlog, the poller waits until the process has nothing else to run | The read budget of nodes: 8,000 reads a second and core, with five constants and a count of the affinity mask |
| An open loop's request that has waited for 1 s is refused. That needs no state: refusing is faster than serving, so the wait settles at the limit | Nothing could refuse unread input |
| A refusal is formatted in advance, and consecutive ones share a buffer. It takes 0.5 µs for 1 KB, without an allocation | A command, a copy, a hash, a pass through the loop and `fmt` for each. `Call.IsShed` is gone |
| A connection stays in the poller if its input is large only because it has waited | A goroutine for each connection with a full buffer |
| Late input under TLS is read 16 KiB at a time, and a user's lateness also refuses its open loops that have a goroutine | A system call for each record; a resent backlog that never waited, and so was admitted whole |
| While a server refuses, a connection without TLS takes a handshake's turn | Every dial was served at once, in order of arrival |

The price is latency during such an overload: an open loop's successes and refusals both take about 1 s. A lower limit would refuse the backlog of a short pause of the process, and would raise the sockets' share.

## Options that were not built

| Option | Reason |
|---|---|
| Reserve a fixed share of the CPU for admitted requests | The order of work gives them all that they can use, without a constant |
| Close connections whose input is old | A new connection costs 5 to 20 requests, and its client resends the backlog |
| Kernel timestamps for the age of input | They cost system calls for every request. The time of the event is free |
| Refuse by age alone, and delete the shedder and the classifier | An overloaded cluster would answer in 1 s instead of 50 ms, and the backlog of a long stall would be refused. So the admission code has not shrunk, as it was meant to |

## What failed on the way

- **A late open loop passed for a pipeline.** The classifier took 32 requests in one read for a batch. In the deterministic model of `readqueue_test.go`, a few connections that had waited for 1.3 s were thus admitted whole, and
  the others' wait grew to 3.9 s. Runs with real processes had not shown it. The queue sees each further arrival, so input that has grown twice after its first 100 ms is no batch. The wait then stays below 1.5 s.
- **Refusals reached only closed connections.** With a timeout of 250 ms, 2.5 times the capacity, and four nodes on one core, clients dialed 5,000 times a second. Accepting, logging in and closing took the core, and every
  reply was late. One or two runs of 10 s for each row, on a shared machine:

  | Version | Successes, % of the capacity | Reconnections |
  |---|---|---|
  | The queue alone | 41, 35 | 39,000; 62,000 |
  | New connections take turns while the server refuses | 72, 54 | 12,000; 18,000 |
  | Refusals of held requests count as refusing too | 63 | 9,000 |

  The first row's first run also had a stall of 1 s. Learning such a timeout still takes 1 to 2 s.
- **Refusals under TLS were too slow.** On a quiet machine, goodput was 74% with TLS against 163% without. The wait overshoots its limit by the time that it takes to refuse all late input. Past the clients' timeout,
  they reconnect, and their resent backlogs take the core. With the router on the nodes' core, at seven times the capacity, reading ahead and sharing the lateness raised the goodput from 111% to 126% (one run each; they were not
  measured apart). At ten times it was 84%, with 293 reconnections and a recovery in 1.5 s. So the design still has a limit: the rate at which one core decrypts and refuses.
- **Too few cores for the generator hide the bug.** With one core, `quorate bench` offers only 45,000 requests a second, with which the unchanged router kept up. Check its scheduling delay.

## Measurements

Four cores of a shared machine: one for three nodes and a witness, one for the router, and two for the generator. Five times the capacity for 10 or 12 s, one run each. Goodput exceeds 100% because the capacity is that of
a closed loop with one request in each read.

| Build | Connections | Capacity | Goodput, % | Recovery | Router, MiB |
|---|---|---|---|---|---|
| 29a3bb64 | 4,000 | 15,500 | 7 | None in 7 s | 699 |
| Now | 4,000 | 15,500 | 172 | 2.7 s, of which the generator was 1.7 s late | 377 |
| Now, TLS and a login | 4,000 | 13,000, assumed | 287 | At once | 424 |
| The same | 12,000 | 13,000, assumed | 199 | 0.9 s | 422 |

Closed loops through the router got no refusal: 14,000 connections of depth 1, 4,000 of depth 8, and 4 or 100 of depth 1,000.

A quiet machine, at 2fc431fe, before the changes for TLS: two cores for the nodes, one for the router, and four for the generators. 4,000 connections offer five times the capacity for 30 s, one run each.

| Clients connect to | Capacity | Goodput, % | Recovery, s | That process, MiB |
|---|---|---|---|---|
| A router | 20,900 | 163 | 0.8 | 412 |
| A router, with TLS and a login | 24,400 | 74 | 0.7 | 421 |
| A replica | 32,100 | 161 | 1.5 | 2,655, with its store |

In the first row, another client of the same user sent 50 writes a second, and had successes in every second. The pools of [F69](bugs/f69-overload-sustains-itself.md) are measured in that file.

The final build, 29655544, on a quiet machine with five cores for the generators. Each build is offered five times its own measured capacity for 30 s, and observed for 7 s more. Every run is listed.

| Clients of the router | Build | Capacity, 1,000/s | Goodput, % | Recovery, s | Router, MiB |
|---|---|---|---|---|---|
| Open loops | 29a3bb64 | 22, 24 | 1, 31 | None | 959; 1,090 |
| | Final | 28, 29 | 101, 95 | 0.5, 0.5 | 395, 396 |
| With TLS and a login | 29a3bb64 | 19 | 40 | None | 905 |
| | Final | 22, 25, 22 | 108, 87, 135 | 0.8, 0.6, 0.4 | 424, 419, 424 |
| Pools of 50 | Final | 27 | 131 | 6.1 | 224 |

So the targets of 90%, 3 s and 500 MiB are missed by one run with TLS, and by the pools' recovery. A pool also has its own queue, of up to 3.5 s, to work off. One shape seemed to have become worse, but has not at equal load: see [F464](bugs/f464-short-timeouts-at-a-node.md).
