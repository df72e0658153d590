# F139: a distant replica tried every source, and `all` writes were refused meanwhile

**Found by** a model-written test of the fix of [F56](f56-shared-catch-up-source.md), which caused it. No release had it.

**How it showed.** Nine nodes without bandwidth limits, and a constant delay of 700 ms on one replica. It changed its source 14 times in 45 s, and nearly every `all` write was refused meanwhile. 0.3.0 changed twice, and refused for 7 s.

**Cause.** Above 500 ms of lag a replica is catching up. If that lag is pure latency, it receives exactly the log rate, which the leader counted as an insufficient feed. Each change of source costs a round trip, which took the lag over the 1 s from which writes are refused.

**Fix.** A feed is insufficient only if the lag exceeds the delay from the source through the replica to the leader by more than 250 ms. Otherwise what the replica lacks is in transit.
The leader derives that delay from the source's timestamp that the replica echoes, and from the clock reading in the source's own confirmations, so no message changes.
The delay includes the link's queue, but flow control keeps that near 200 ms, so the backlog of a slow feed waits at its source and still counts.

| Not built | Why |
|---|---|
| The leader's own round trip to the replica | It is not measured while a peer is the source |
| The source reports that it has nothing unsent | It needs a new message field, and so a cluster version |
| No change of source below 1 s of lag | A slow feed could hold the lag just below it for good |

**Cost.** None measured. The first changes of source remain: in one run of the case above there were two, with about 9 s of refusals, and then every write succeeded in about 710 ms.

**Test.** `TestDistantReplicaKeepsItsSource`. Without the fix all 12 of its runs fail, with 5 to 10 changes of source in 25 s.
