
**Fix.** A node that does not serve a snapshot read says whether it may still apply the entry: the index is above its applied one, and its history does not rule out the position.
The gateway then replaces the leader's `LOST` with "repeat the read", but only for a snapshot of an earlier epoch, since a leader cannot have lost one of its own. A local attempt that times out counts likewise.

| Option | |
|---|---|
| The gateway asks the node's store when the `LOST` arrives | A router has no store |
| The gateway checks the position against its own history | Tried first. It passed in the simulator, but a router's state has no history |
| **The node checks the history, and the gateway the epoch** | Chosen |

**Routers** ask the leader themselves, so F393's fix had not reached them either. From cluster version 5 on, the node's answer to a router's local read carries the refusal as a `Dependent` error. A router of 0.4.0 would give it to its client at once.

**Cost.** A lagging node cannot tell a live snapshot of an earlier epoch from an expired one, or from another cluster's with a position of this history. Those are `LOST` only once it has applied that position.

**Not covered.** The leader's `LOST` still stands if a router has no node to ask, or if a node declines for another reason: outdated users, the memory budget of router links, or an applied entry while it has no cluster time, is not caught up or does not know the table.

**Tests.** `TestSnapshotIsNotLostThroughALaggingNode` in the simulator and `TestLocalReadOfAnUnappliedSnapshotIsLeftToTheLeader` in `tests/router`. Both fail without the fix. No test runs the whole scenario through a router.
