# F405: cancellations for a node that is down fill the link of another replica

**Open.** **Found by** a model-written review of the fix for [F358](f358-cancellations-starve-a-slow-replica.md), in the simulator. It came with the [final errors](../final-errors.md).

**How it shows.** One of three nodes is down, and the link to the other replica is slow. Clients send 3,000 writes a second with their own IDs under `all`, without waiting for replies. Others write under `majority`, and are refused or aborted.
Without the first group, all of their writes commit.

**Cause.** The floor waits only for the node that is down, so each refusal logs a cancellation. The leader stops that only once the majority is late, and by then it refuses the writes under `majority` too.
Clients that limit their unanswered writes cause no such backlog, because each refusal waits for the majority.

The table counts the commits among 60 writes under `majority`, in 6 s.

| Rule for omitting the cancellation | 60 kB/s | 30 kB/s | 10 kB/s | 30 kB/s, at most 200 unanswered |
|---|---|---|---|---|
| The present one | 59 | 27 | 3 | 60 |
| Also while any running replica is `CatchingUp` | 60 | 51 | 3 | 60 |
| Also while any running node of the floor lags by 100 ms | 60 | 60 | 60 | 60 |

The second rule reacts too late. The third works, but lag includes distance: with one replica 100 ms away, a busy cluster would give no final refusal while a node is down. Neither was kept.
A limit on the refusals' cancellations that no majority has confirmed would not depend on distance. It was not built.

**Test.** `TestKnownBugF405CancellationsFillTheLinkOfTheLastReplica`.
