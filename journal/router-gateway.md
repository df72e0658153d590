# The router as gateway

**Problem.** The [first router](router.md) sent each user's commands through one replica. That replica's failure stalled every write, each command was parsed twice,
and its routes, retirement and recovery were a second gateway outside the simulator.

[Shared links](multiplexed-links.md) have since replaced the gateway and the links for each user.

**Decision.** The router runs one `gateway.Gateway` for each logged-in user, over that user's connection to the leader's client port.

| Trust | Verdict |
|---|---|
| A member's certificate, or the password hashes, on the router | An application's machine could read the log or act as any user |
| A router credential | The released flags have none, and the leader would believe the router's word for the user |
| **A link for each user, checked by the node** | Chosen. The node overwrites the user, decompresses each value once, and charges unsequenced batches to the user |

Without the decompression, one writer's damaged value would stop every consumer of the feed. It also yields the samples for dictionaries, so a router proposes none.

| Question | Answer |
|---|---|
| Delayed attempts | The leader knows a stream by router and user, and not by connection. A new stream discards the old one, which replaces routes and their retirement |
| A frozen leader | Every node pushes its control state on every link, so a standby announces the successor. Each node has verified the password beforehand |
| The leader's client address is unreachable | Any node passes checked batches on. Without that, a released deployment behind address translation would stop |
| Reads that need no leader | The gateway's `ReadLocal`, over the link to a replica. So the selector and its standbys stay, without route counts and move suppression |
| 200 routers | A pass visits only the streams with a batch, a response or an entry that is not safe. That was not enough; see [below](#many-routers) |

**Given up.** Routers send no hints, so the leader makes their cold reads. Refusing every overtaken `GET` gave one error in about every fifth failover at
90,000 writes/s, so a gateway repeats it, and accepts a row whose version precedes the call. The gateway's limits on costly requests, such as new scope texts, run in the router, and a node enforces only bytes.

## Measurements

Nine data nodes, a witness, two routers and the generators on 8 pinned cores of a shared machine, on tmpfs. `booking` at 20,000 writes/s from 10,000 connections,
three alternating runs of 8 s. The cores were nearly saturated, which probably sets the p99.

| | Through a replica | Straight to the leader |
|---|---|---|
| Write p50, ms | 8.5, 7.0, 7.2 | 5.2, 5.9, 6.8 |
| Write p99, ms | 51, 46, 50 | 49, 50, 47 |
| Default read p50, ms | 7.0, 6.1, 6.1 | 4.7, 5.1, 5.8 |
| CPU of data nodes and routers per write, µs | 265, 252, 255 | 253, 248, 244 |
| Leader's cores | 1.11, 1.08, 1.08 | 1.34, 1.30, 1.26 |
| Larger router, MiB | 122, 115, 106 | 113, 112, 117 |

So a round trip is gone, but only 4% of the CPU. The leader's process pays 10 µs more per write, for the links and their checks.

With pauses of 2 s, at 8,000 writes/s from 2,000 connections. No run had an error. p99 in ms of the second in which the pause began:

| Paused | Through a replica | Straight to the leader |
|---|---|---|
| The replica that most routers use | 33, 31, 32 | 26, 29, 28 |
| The leader | 252, 238, 223 | 215, 205, 213 |

## Many routers

A router with 450 writes/s has too few calls in flight to be paced, so nearly every write was a packet in each direction. The leader now gives a user's streams
a batch interval of 80 µs for each busy one beyond 16, and paces their replies by it too. Counting by user keeps one user's routers from slowing another's.
Separate machines at 90,000 writes/s, 20 s, one run each in this order:

| Routers | p50 / p99, ms | Strict, % | Leader's machine, cores |
|---|---|---|---|
| 200, unpaced | 95 / 397 | 37 | 5.3 |
| 200, paced | 33 / 92 | 63 | 4.4 |
| 10 | 20 / 53 | 82 | 4.1 |

With ten routers, intervals of 2 ms in both directions [changed nothing](thin-leader.md#alternating-within-one-run), so they stay unpaced.

## Simulator

In a fifth of the seeds every gateway runs as a router's: its stream moves between the direct path and random relays. The selector, the dials and the node's checks are not
simulated. The first version passed 1,500 seeds although it dropped every relayed reply; a directed test showed that. Those seeds also exposed the
[resumed conflict](request-age.md) that hid a write.

## Moves between working nodes

The first router had a test that such moves cause no error, which was removed with it. Its replacement in the simulator failed at once: a change of the path dropped the replies
in flight, and a pipelined `GET` before a write of its key was refused. Now the stream takes no further calls until no resend could be overtaken, for at most 250 ms.
A stream without such a pipeline moves at once.

## Against the first router

On noisy machines the first router had the better p99 in three pairs, but every run had [needless handovers](leader-placement.md#handovers-on-machines-with-steal).
Without them the gateway's p50 was 2 ms lower, and its p99 alike. The node also [no longer decompresses](untrusted-values.md) the values, which took 14% of the leader's CPU.
