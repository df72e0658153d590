# The router

This is the router of release 0.2.0. [The router as gateway](router-gateway.md) has replaced its tagged commands and routes.

## Problem

A stock Redis library has one address and often no timeout. When its node froze, it waited 3 s or more, while the Go client left in
100 ms. The router must leave sooner than that, without weakening "at most once" or a connection's order.

## What the router is

| Option | Verdict |
|---|---|
| A gateway outside the cluster, with a copy of the control state | Not built. It needs password hashes and a member's certificate on every application machine, and each router is another stream on the leader's link |
| A plain connection to a node for each client | Not built. It doubles the socket cost, and a move is 10,000 handshakes |
| Many users on one connection, with a token per command | Not built. The node would trust a peer that has not authenticated with megabytes of input |
| **A node's RESP server, with connections to the nodes for each user** | Chosen. Rights, revocation and shares need no new code on a node |

Commands and replies pass as RESP, inside a tag. So the router needs no member names and no dictionaries, and a new option needs no change.
The router makes up a `control.State` with the users who have logged in, and the front end's own revocation code ends their access.

Each user has one active node. Spread over eight, a router's 15,000 commands a second would be one per link and round, and the nodes would
pay a system call for each, as without a router. Nodes report how many routers use them, and routers even that out.

## Delayed attempts

IDs stop a frozen node's attempt from repeating a write, but not from running late. If the resend of `PUT k 1` is refused and `PUT k 2`
commits, the first attempt overwrites it when the node resumes.

| Option | Verdict |
|---|---|
| `CANCEL` each lost write | It would use up a client's own ID |
| Hold a command until earlier ones on its keys are answered | One round trip per command on a hot key, for libraries that share a connection |
| A logged fence | Every write would need a further lookup |
| **Routes:** an attempt names a random ID and an epoch, and the leader keeps the retired IDs in memory | Chosen. A new leader refuses old routes by their epoch. It costs a round trip per move, and about 14 bytes per request |

The first version forgot retired IDs by age, and refused a user's retirements beyond 16,384. A model-written review sent that many in a second,
which stranded the user's routers. A full set now retires all of that user's earlier routes. The same review found that a command near
a node's size limit closed the shared connection, on node after node.

It also showed that any client could wrap its commands in tags to escape a node's overload control: on a 1 MB/s link, another user's writes took
4.2 s and rising. Pausing such a connection would stop a real router's probes. So a node counts tagged commands only while several users are active,
and refuses them as an open loop. The other user then waited at most 1.5 s, against 1.2 s beside plain commands (one run).

After the retirement the router is in the state of a gateway that has replaced its stream, and calls the same order check.

That check fails a read whose reply is lost once a later condition is logged. On a connection that all callers share, that is
likely. So the router repeats the `GET`, and uses the reply if the row's version precedes
the first attempt. A miss cannot be proved unchanged, and neither can a `RANGE`. Those wait 500 ms for the old node, so a move away from a node
that is only slow causes no error.

`internal/router` has a seeded model of nodes that delay, refuse and lose commands. It fails without the retirement, without the order check, without
the version check, if a lost attempt is not ambiguous, and if a session changes its link early. The simulator has no routers.

### A change of user

Routes are by user, and a connection can change its user. A model-written review suspected this sequence, and a proxy that delays one user's
connections reproduced it: `PUT k earlier` gets `UNKNOWN`, `AUTH` selects another user, `PUT k later` commits, and then the first write overwrites it.

| Option | Verdict |
|---|---|
| Let any user retire any route | One user could end another's route, and a full set could no longer fall back on "all of this user's routes" |
| Retire the route at every `UNKNOWN` | Replaces the route of all of that user's connections, during the very overloads that cause `UNKNOWN` |
| **Hold that connection until the earlier user's pool has retired the route, or the epoch has ended** | Chosen. Other connections pay one replaced route |

An idle pool retires such a route before it closes. If the earlier user has been revoked, nobody can ask. The connection used to get `REFUSED` until the epoch ended.
That reply was true, since those commands were never sent, and the earlier write had been `UNKNOWN`. Now the connection is refused once and closed.

## One user's influence on another

A node's count of routes was shared, and any user could claim routes: ten connections moved another user's traffic on both routers. The list of avoided
nodes was shared too, although a user's own load can make its probes lag. Both are now by user. The price is that routers with different users no longer
spread each other; they start on a random node.

## A refused HELLO

go-redis takes any error of `HELLO` for a server without RESP3, and continues with `AUTH`. Closing at a refusal would miss a node that is behind and answers
`NOAUTH`, and closing at `NOAUTH` would turn a mistyped password into `EOF`. Only `HELLO` with credentials fails transiently on a connection that stays open. So
the server closes when `AUTH` accepts the credentials that `HELLO` has just refused. A first test with go-redis passed on the old code, because a router
closes refused handshakes anyway for its first 15 s.

## Age

The router stamps calls with a recent log position, and closes its connections when the next one is far ahead, as a gateway does. It
must do so before any client has logged in: a paused router's backlog can hold `AUTH` and an old write. So a node told its position without
authentication. Now it sends it encrypted, and any node can open it. The key comes from a password hash, the only secret in the control state. If that
password changes while nobody is logged in at a router, the router closes its unauthenticated connections once. A check at the first login instead would close the
first connection after every idle period.

## Leaving a node

The router runs the Go client's race of probes with shorter times: a probe every 4 ms while commands wait, a head start of 6 ms, and three
answers from a standby. A probe passes a write that waits for its scope, so that is never taken for a slow node.

- An idle standby also wins when the delay is the router's own load. The head start now doubles with each move, and follows the usual round trip.
  That was not enough at twice the peak, where moves came several times a second and goodput fell to 0; a congested router now stays on a node
  that still replies.
- The first ranking put a node that had lost a race below the leader. On a busy machine every replica lost one within seconds, and the router
  settled on the leader.

## Measurements

Nine data nodes and a witness on separate machines as they came, `booking`, 90,000 writes/s, 60,000 plain clients, and a router on each of ten load
machines. One run of 8 s per figure: p99, then the worst 1 s p99, in ms. The rest of the product changed between the columns.

| | First version | Later |
|---|---|---|
| Healthy | 53, 58 | 54, 64 |
| Replica paused | 52, 73 | 52, 59 |
| Replica killed | 47, 51 | 63, 133 |
| Leader killed | 746, 1,024 | 134,437 refusals |

The likely cause of the refusals, from reading: nodes resent their routers' backlog, the new leader refused it for its route, and the routers sent it again.
Nodes now return those calls when the epoch ends, and a router stays on a node that works off its backlog. With both changes and a shorter
failover, one run each of a killed and a paused leader had no error, and a worst window of 737 and 1,196 ms. A killed replica gave 62 and 110 ms.

The faulted replica was a fixed one, which need not have had a router. Routers used 5.8 to 6.6 cores in all, or 64 to 73 µs per write, and at most 260 MiB.
In a profile of one router at 15,000 writes/s on a loaded machine, 37% was the write of the client's reply, 10% the read and the poll, and 11% the
router's own logic. So a router moves the socket cost off the nodes, but does not reduce it.

On one 32-core machine with six routers, where the fault hit the replica that most routers used. Three runs each, all without errors:

| | Worst 1 s p99, ms | CPU steal, % | CPU per write outside the generators, µs |
|---|---|---|---|
| Replica killed and restarted | 397, 191, 24 | 3.3, 4.9, 0.1 | 200, 172, 167 |
| Replica's link flapping by 50 ms | 42, 92, 35 | 2.0, 2.5, 0.1 | 203, 197, 200, with the fault proxy |

The two bad runs coincide with steal, but most of their slowest writes' time was outside the nodes; the cause was not found.

## Memory

10,000 connections of one user, each sending the same and reading nothing. Peak resident MiB, one run each on a loaded machine:

| Each connection | At first | Now |
|---|---|---|
| `PING` | 132 | |
| 60 KB of an incomplete command | 436 | 406 |
| 20 `GET`s of 1 MB | 607 | 466 |
| 600 `GET`s of 15 KB | 574 | 445 |
| A blocked `CHANGES`, then 5,000 `PING`s | 501 to 543 | 399 |
| A blocked `CHANGES`, then 15 `PUT`s of 4 KB | 499 to 541 | 492 |

"At first" already had 8 KiB read buffers and counted answered commands behind a waiting one; a node's limits alone allow gigabytes. The rest was
replies below 16 KiB, replies collected by thousands of readers at once, and budgets that summed to more than the limit. Under three of these floods,
a new connection of the same user and address waited 4 to 10 s: the collector takes most of the CPU near the limit.
