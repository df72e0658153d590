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

## One write for a connection's refusals

**Problem.** The faster the machine, the more the goodput fell. On a quiet one with a capacity of 37,000 to 38,000, `run-burst.sh` gave 86% without TLS and 41% with it. No client timed out, so neither handshakes nor
abandoned requests were the cause. In a profile with TLS, refusals' writes had 22% of the router's samples, reads 16%, decryption 8%, events 8%, and the refusals themselves 4%.

The design assumes one write for each connection and second. But a router reads into 8 KiB, and wrote its refusals after each buffer: once for seven requests ([F790](bugs/f790-router-writes-refusals-separately.md)).

| Option | Gain by itself | Verdict |
|---|---|---|
| Read input that has waited for 10 ms into a node's buffer of 128 KiB, with at most 32 in use | At 65,000 requests a second on 1,600 connections, 24,100 writes in 3 s became 4,300 | Chosen |
| Also remove a connection's input from the epoll events once the classifier has seen two late arrivals, until it is read | The start of a round took 5.9% of the router's samples instead of 9.1%, in one run each. Goodput at equal load was within the noise | Removed again; the commit "Take no events for a connection that waits in an overload" has it |
| Read ahead by 64 KiB under TLS | At most 3%, by the profile | Not built: each reader that waits could keep that buffer |

Five times each run's own capacity for 30 s, with one core for the router, three for the nodes and six for the generator. Three runs shared a 32-core machine at a time. Every run is listed, as goodput in % with the capacity in 1,000/s.
Those marked * had 10% steal, and the others at most 1%. Those marked † ran on another machine.

| Router | With TLS and a login | Without |
|---|---|---|
| Before | 41† (37), 89* (24), 53 (33) | 86† (38) |
| **Large buffers** | 110* (25), 120 (29), 133 (28) | 164 (33) |
| Also without the events | 139* (23), 171 (23), 134 (29) | 167 (31), 112 (42), 121 (40) |

Every run recovered within 1 s, and no router exceeded 440 MiB. The capacity's measurement is noisy, and it sets the load. So successes are the better comparison: with TLS, 22,000/s of 121,000 and 17,000 of 163,000 before,
and 28,000 of 127,000, 37,000 of 140,000 and 34,000 of 143,000 afterwards. **No run with TLS and the change was offered 186,000/s,** as the worst one before it was. It may still miss 90% there, because each request must be copied and decrypted.

Pools of 50† had a goodput of 115%, no reconnection, and 95% successes from the first second after the burst. Their p99 was above 0.5 s for 6.6 s, which is [their own queue](bugs/f69-overload-sustains-itself.md).

## Timeouts that a stalled server has missed

**Problem.** A close that directly follows a request is a half-close, whose client still reads. The server measured that interval by its own reads. After a stall of its own it reads both at once, so it took every timeout for a
half-close ([F791](bugs/f791-stalled-server-misses-timeouts.md)). It then ran all those requests ahead of the live ones, and paced no connection until further clients had timed out.

**Choice.** `TCP_INFO` has the ages of the last input and of the last acknowledgment, and a FIN counts as one. Their difference is the client's wait, unless the server has sent anything since. It costs a system call or two for each closed connection.
Under TLS, a closing alert is input, so this finds only clients that send none. A router does not need it when the nodes stall, because it keeps reading.

F69's case at a node, `check-overload direct 2000 250ms 3000 --extra-puts 127`, with the capacity fixed at 2,200. Alternated on three cores of a shared machine, with up to 4% steal:

| | Successes, %: median; range | Recovery of each run, s |
|---|---|---|
| Before | 93.0; 83.0 to 98.8 | 3, 4, 4, 1, 4, 5, 6, 3, 4, 3, 2, none |
| A prototype | 97.3; 81.9 to 98.6 | 2, 5, 1, 1, 2, 2, 1, 2, 2, 4, 5 |
| Before, later | 95.1; 82.9 to 97.5 | 5, 2, 3, 3, 3, 2, 2, 3 |
| **The final form** | 97.3; 91.3 to 98.6 | None, 2, 1, 2, 3, 2, 4, 3 |

It about halves the failures. The gain in recovery is within the noise, and nearly all connections still reconnect.

**A wrong guess: more turns for connections without TLS.** Such a connection costs about 0.22 ms, a quarter of one with TLS, and in one run an operation waited 10 s for its connection's turn. Two runs with four times the turns looked better.
But in nine runs each on a quiet machine, with capacities of 2,550 to 3,080, the median successes were 74%, 83% and 78% with one, two and four times the turns, and only the round mattered: 44 to 61%, 70 to 84% and 87 to 98%.
With 16 times, none of three runs recovered. 4,000 connections a second then take 90% of the core, and every refusal comes too late.

**That case is not only a recovery.** With ten runs at once on such a machine, five controls without any stall also had only 54 to 72% successes, against 52 to 68% with the stall. So there, 70% of the capacity of 3 s was no load that the one core sustained
within 250 ms. The cause was not examined.
