# F393: a read was `LOST` although the connected node held its snapshot

**Found by** a model-written check of recorded histories, once in a run of 60 s on three data nodes. The node served that snapshot before and after the `LOST`.

**Cause.** The read needed the outcome of a suspended write, so the node forwarded it. The leader was killed, restarted and led again. It no longer had the snapshot, and its `LOST` reached the client,
which then abandons a long export. [F32](f32-live-snapshot-lost.md) had left this path.

| Option | |
|---|---|
| Read locally again after the leader's `LOST` | The node learns the outcome only from the new epoch's first frame. Until then the read would circle between the two without a delay |
| Ask the leader only for the outcome | It needs a new request, for a case that takes a suspended write and a restarted leader |
| **Answer with the node's own refusal, "repeat the read"** | Chosen. A pipelined read already gets that refusal, and the repeat succeeds |

[F394](f394-lagging-node-says-lost.md) extends this to lagging nodes and to routers.

**Test.** `TestSnapshotOfTheConnectedNodeIsNotLostUnderARestartedLeader`, which fails without the fix.
