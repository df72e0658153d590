# F405: cancellations for a node that is down fill the link of another replica

**Open in part;** see "What remains".

**Found by** a model-written review of the fix for [F358](f358-cancellations-starve-a-slow-replica.md), in the simulator. No release had the bug; it came with the [final errors](../final-errors.md).

**How it shows.** One of three nodes is down, and the link to the other replica is slow. Clients send 3,000 writes a second with their own IDs under `all`, without waiting for replies. Others write under `majority`, and are refused or aborted.
Without the first group, all of their writes commit.

**Cause.** The floor waits only for the node that is down, so each refusal logs a cancellation. The leader stops that only once the majority is late, and by then it refuses the writes under `majority` too.
Clients that limit their unanswered writes cause no such backlog, because each refusal waits for the majority.

The table counts the commits among 60 writes under `majority`, in 6 s.

| Rule for omitting the cancellation | 60 kB/s | 30 kB/s | 10 kB/s | 30 kB/s, at most 200 unanswered |
|---|---|---|---|---|
| Only for a late majority, or a backlogged floor | 59 | 27 | 3 | 60 |
| Also while any running replica is `CatchingUp` | 60 | 51 | 3 | 60 |
| Also while any running node of the floor lags by 100 ms | 60 | 60 | 60 | 60 |
| Also beyond 8,192 cancellations that no majority has confirmed | 59 | 27 | 3 | Not run |
| Also beyond 128 of them | 60 | 60 | 60 | Not run |
| **Also beyond a window of 128 to 8,192** | 60 | 60 | 38 | Not run |

The second rule reacts too late. The third works, but lag includes distance: with one replica 100 ms away, a busy cluster would give no final refusal while a node is down.

A fixed limit was the first plan, and a wrong guess. With 8,192 the monitor finds the majority late before the limit is reached. With 128, healthy links no longer give final errors to 5,000 simultaneous writes.
A limit for each connection was not built: it would not limit a flood that opens a connection for each write.

**Fix.** `commit.RefusalWindow` is a congestion window. It allows 8,192 unconfirmed cancellations of refusals. One that takes over 250 ms reduces it to 128, each timely one adds one, and 10 s without a late one restore it.
Beyond the window a refusal logs nothing, and is `UNKNOWN` with `attempt=REFUSED`. The cancellations after aborts do not count, because admission has limited their writes.
With ten times the flood and ten times the link (30,000 writes a second for 3 s, 300 kB/s), 60 of 60 writes committed too.

**What remains.** Until the first cancellation is late, a flood looks like a burst of ordinary clients. So a flood's first 250 ms or so are logged, up to 8,192 entries. If the link needs over 1 s for them,
writes under `majority` fail until it has carried them. At 10 kB/s, where the flood was about ten times the link, 22 writes of the first 3 s failed, and none afterwards.
Distance matters only beyond 250 ms: with a majority that far away, the window stays at 128.

No other rule became unnecessary. The window does not see a replica outside the majority (F358), and without a majority its first 8,192 refusals would each wait 2 s for an error without its cause.

**Tests.** `TestRefusalsLeaveTheLinkOfTheLastReplicaToOtherWrites` fails without the window and with a fixed 8,192. `TestThousandsOfSimultaneousRefusalsAreFinal` fails with a fixed 128. `TestKnownBugF405StartOfAFloodOfRefusalsFailsOtherWrites` is the expected failure for what remains. All numbers are the simulator's.
