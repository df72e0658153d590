# F394: a read was `LOST` although the connected node would serve its snapshot later

**Cause.** A node leaves a snapshot read to the leader if it cannot serve it now. A leader that has restarted lacks the snapshot, and its `LOST` reached the client. [F393](f393-held-snapshot-lost.md) had fixed one such path.

**Fix.** The gateway replaces the leader's `LOST` with "repeat the read", unless the node has reported the loss too. A node reports it if its store lacks the snapshot and it will not apply the entry: the index is applied,
or its history rules out the position. The rule covers only a snapshot of an earlier epoch, since a leader cannot have lost one of its own.

| Option | |
|---|---|
| The gateway asks the node's store when the `LOST` arrives | A router has no store |
| The gateway checks the position against its own history | Tried first. It passed in the simulator, but a router's state has no history |
| The node reports that it may still get the snapshot | The first fix. Every other refusal then meant "lost": outdated users, the budget of router links, an unknown table or index, no cluster time, a node that is not caught up, and a router without a node |
| **The node reports the loss, and any other refusal leaves it open** | Chosen. A new cause of a refusal is safe by default |

**Routers** ask the leader themselves. The node's answer to a local read is empty for a loss, and otherwise a `Dependent` error. A router of 0.4.0 would give that error to its client at once, so it gets the empty answer.
The node decides by the router's release, so the fix needs no `upgrade finalize`.

**Costs.** A lagging node cannot tell a live snapshot of an earlier epoch from an expired one, or from another cluster's with a position of this history. Those are `LOST` only once it has applied that position.
A `RENEW` is still `LOST` through a node that has not applied the snapshot, if the leader lacks it too: neither can vouch for the lease.

**Tests.** `TestSnapshotIsNotLostThroughALaggingNode` and `TestSnapshotIsNotLostThroughANodeWithAnOutdatedState` in the simulator, `TestSnapshotIsLostOnlyIfTheNodeLacksIt` in the gateway, and
`TestLocalReadOfAnUnappliedSnapshotIsLeftToTheLeader` in `tests/router`. No test runs the whole scenario through a router.
