# F358: the cancellations of refused writes kept a slow replica from catching up

**Found by** a model-written check that counted log entries during floods of refusals. No release had the bug; it came with the [final errors](../final-errors.md).

**How it showed.** Three real nodes ran, and one replica's link carried 300 kB/s. Two connections sent pipelines of 500 writes with IDs under `all` for 20 s, and sent the next pipeline at once.

| Build | Writes committed | Log entries | `all` commits again, after the load |
|---|---|---|---|
| 0.4.0 | 19,537 | 35,941 | 0.5 s |
| With final errors | 2,500, all in the first 10 s | 1,266,474 | 64 s |
| With this fix | 19,594 | 38,608 | 0.4 s |

**Cause.** The leader refuses writes under a floor that a replica meets too late, and those refusals are what lets the replica catch up. Each now logged a cancellation, which that replica had to receive too.
A refusal returns after one round to a majority, so the clients sent 50,000 to 70,000 writes a second where the replica had limited them to about 1,000. Its lag grew for as long as they continued.
The leader omitted the cancellation only for its own overload and for a late majority.

**Fix.** The monitor marks a scope as *backlogged* if its floor is unreachable although a node that blocks it is running. A refusal under such a scope logs nothing, and is `UNKNOWN` with `attempt=REFUSED`.
With a replica that is down, the refusal stays final: 257,000 cancellations delayed the first commit under `all` by at most 0.6 s after its restart, and none is logged once it runs again.

| Option | Why not |
|---|---|
| Only for a replica in the state `CatchingUp` | That state begins at a lag of 500 ms. A scope with a timeout of 100 ms refuses from 100 ms on, so its cancellations could keep the lag between the two |
| Only while the replica's last confirmation is recent | One frame can take longer than that on a slow link |
| A window of cancellations that the replica has not confirmed | It needs a threshold, and a replica that is down would fill it, after which no refusal under `all` is final |
| The reason `overload` for these refusals | Clients and admission take that reason for the overload of a node or the leader |

None of those was built.

**Test.** `TestRefusalsForASlowReplicaLetItCatchUp`, with the default timeout and a brief one. Its first draft demanded a commit between 5 s and 10 s. That was wrong: at cluster version 4, which logs no cancellation,
the writes from before the first refusal take the replica 16 s too.
