# F55: suspended writes kept a replica behind

**Found by** a model-written test of the core.

**How it showed.** 2 MB/s of `all` writes, and a replica on a link of 3 MB/s that paused once for 0.5 s. A third of the writes then failed for as long as the load lasted.

**Cause.** From 200 ms of lag every write is suspended, and later logged again, so the replica needed 4 MB/s. The monitor refused writes from 1 s of lag, and admitted them again just below it, where they were still logged twice.
The user's budget for suspended writes made the same equilibrium if it was reached first.

**Fix.** For a scope whose writes can be suspended, either refusal now lasts until the lag is 100 ms. It also ends when the lag has reached no new low for twice its own value, or a second: that is latency, which no refusal lowers.

| Not built | Why |
|---|---|
| A reference to the intent instead of the copy | Every reader of the log would need the earlier entry, which may be trimmed |
| No suspension while the replica gains | Apply would stop on every node, for all keys |
| Copies only from spare bandwidth | A write to a busy key stays suspended until the previous copy is logged, so such keys would never leave the slow path |

**Cost.** A refusal of such a scope ends later, by the time that the replica needs for the last second of its backlog. The pause still causes one period of refusals: in the simulator's version of the case, writes were back to normal after 6.6 s.

**Tests.** `TestClusterConvergesAfterDirectedFaults/awaited_replica_pauses` and `TestClusterConvergesAfterSuspendedWritesFillTheirBudget`.
