# A request's age

## Problem

Release 0.1.0 kept IDs for 5 minutes and bounded only the gateway's own resends, by its own clock. A request that waited 400 s in a
paused node's socket ran a second time: it booked twice, and overwrote a later cancellation. A longer retention alone moves the limit.

## Decisions

Memory is finite, so IDs must be forgotten, and a request without further information that arrives after that is the same bytes as a
new one. No implementation can tell them apart. Either the client says how old the request is, or no attempt may be that old.

**`SINCE`** is a position that precedes the first attempt. The store persists the highest index whose record has expired; the first
retained record would not do, because an idle store has none. If the ID is not found and `SINCE` is not above that index, the reply is
`UNKNOWN`. The position of an orphan counts as its epoch's fork. A position beyond the log or of another restore is `ERR`.

That last rule makes `SINCE` sound on a fenced table, with no clock. Even a deposed leader that believes in its lease refuses a `SINCE`
of a later epoch, so no attempt of such a request is in its log.

**Without `SINCE`,** the gateway stamps each call with its last *contact*, the end of the leader's log at a recent reply.

| Option | Why not |
|---|---|
| The gateway's clocks | A hypervisor's pause can stop them all |
| The store's retention clock, sent in replies | It stands still while one write holds back apply, and then jumps. Any user could close every connection of the cluster with `ABORT ON (timeout=60s)` |
| The same clock at the end of the log | It goes backwards at a failover that orphans entries |
| Comparing the contact with the forgotten index | It covers a first attempt, but not a resend that is sent late in the retention and then waits |
| **A position, compared with the end of the log 30 s ago** | Chosen |

The leader refuses a write whose contact is older than that. Requests that are still unread would get a new stamp, so a gateway whose
next contact is that far ahead first has [its connections closed](client-request-age.md). Records outlast the retention by both
intervals and a tenth: 1,060 s by default. An idle gateway probes four times a second.

| Case | Result |
|---|---|
| A node resumes, or its partition ends | Requests that it reads before its next contact are refused; the others are discarded |
| The whole cluster was paused | At most a second counts between two frames, so nothing is forgotten and nothing is closed |
| A node starts | Its first contact is its store's position. After a long stop it closes the connections that it accepted before reaching the leader, so it is not ready until then |

Three holes in the first design, found by reading:

- A leader that is still replaying its log has old marks, and would let a gateway skip a gap. It now sends no contact until it serves.
- The same holds while apply stalls. The leader therefore also marks the end of its own log.
- Replies that accumulate during a pause could cross the gap in small steps. Each step now needs its own round trip.

The simulator found a fourth, in one of 102,400 seeds. With a retention of 1 s, two frames after a long silence counted 1 s each, which
outlasted a record before the gateway saw any gap. A frame now counts at most a quarter of the attempt age, which changes nothing from 8 s on.

A fifth came with admission by credits, and failed 1 of 103,500 seeds (31705487 at `9fcfe96`). A call waits up to 4.5 s for credit before the gateway
gets it, and was stamped only then, while the contact had advanced without a gap. With a retention of 1 s, a delayed attempt ran after its ID was forgotten.
No margin of a record's lifetime was meant for that wait. The front end now takes the stamp when the call reaches its loop. Adding 4.5 s to the lifetime
would have relied on the node's own clock.

## Forgetting only when memory is full

The bounds above start when an attempt reaches a node or a router. ioredis kept a resend for 18 minutes while both routers were down, and a
paused HAProxy kept a first attempt as long. Each then ran a second time, although the store held almost no IDs.

| Option | |
|---|---|
| A longer retention | Memory at 90,000 writes/s grows with it, and the limit only moves |
| Stop the retention clock while no client writes | One other client keeps it running |
| Keep only the IDs that clients chose | A block of records and a filter are dropped whole, so this needs a second index, and a second lookup for each write |
| **Forget a record when it is past the retention and the later ones fill a budget** | Chosen. An outage removes only the oldest records, never those of the writes that were in flight |

A record counts 5 bytes, or an eighth of its stored size if that is more, so a transaction of 1,000 `ADD`s cannot make the budget cost more than
eight times its size on disk. Nodes need not agree on what they have forgotten: no applied state depends on a record, and a leader checks `SINCE`
against its own store.

That left a wrong reply. A leader forgot an ID and accepted it again, and a successor that had both records answered from the older: 12 of 16 pairs of
records differed in `TestReusedForgottenIDHasOneAnswerOnEveryNode`. "The newest wins" alone is wrong too, since a conflict outlives a later write under its ID,
and a merged write shares its ID with one that was accepted during the fence. So a lookup ignores a record only if it would have decided the request of a later one.
The first version took the copy of a suspended conflict for such a later record, and so forgot a write in 2 of 1,000 seeds. An original conflict now has a flag.

The default of 128 MiB holds 26.8 million IDs: 7 hours at 1,000 writes/s, and 45 minutes at 10,000. It is a constant because a restart reads every
record. `BenchmarkRequestIndex` and `BenchmarkLoadRequestIndex`, one run each on a loaded machine:

| | Peak memory | Insert | Lookup of a new ID |
|---|---|---|---|
| 90,000 writes/s, where the retention decides as before | 489 MB | 127 ns | 1.9 µs |
| 1,000 writes/s, with a full budget | 163 MB | 128 ns | 0.7 µs |

Loading took 722 ns an ID from blocks of one record, which a light load produces, and 289 ns from blocks of 200. With the inserts of several blocks
in one batch it took 250 and 124 ns. The second figure should not have changed, so much of that difference is the machine's load. A full budget thus adds an
estimated 3 to 7 s to a restart.

HAProxy's keepalives stop while a reply is unacknowledged, so the shipped configuration also sets `tcp-ut`. That matters once the budget is full.

## Evidence

A third of the simulator's seeds keep IDs for 1 s, half of them without a budget, and a fault holds attempts in a node's sockets for up to 7 s. With one safeguard
removed, and seeds from 1:

| Removed | First failing seed | Checker |
|---|---|---|
| The age of `SINCE` | 283 | `final_outcome` |
| The age of the contact, as in 0.1.0 | 99 | `at_most_once` |
| Closing connections at a gap, as in 0.1.0 | 1,682 | `at_most_once` |
| The budget, as in 0.2.0 | 2 of the first 400 | `at_most_once`, `outcome` |
| Requiring a later epoch than the fence's | 256 | `at_most_once` |
| The fork as an orphan's age; the leader's own marks | none attributable | A directed test each |

On real processes with a retention of 8 s, a booking waited 22 s in a paused node's socket and in its accept backlog while its resend
committed. Both connections were closed at the resume, and the booking stayed cancelled and counted once.
