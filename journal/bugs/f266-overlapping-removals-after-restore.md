# F266: two removals from a restored cluster committed a write below its floor

**Found by** simulator seed 88020770 at 64b99dd7. It is a gap in the fix of [F24](f24-half-grant-after-topology-change.md).

**How it showed.** A restored cluster has nine data nodes, of which two have not joined. An `ANY 5 CLUSTER` write waits on four nodes. Both absent nodes are removed, and the leader restarts.
Its successor committed the write on four of the remaining seven. In the seed the scope was `MAJORITY CLUSTER`, which those four then met, so its receipt was right, and the checker looked too strict at first.

**Cause.** Such a write has no commit decision, because every majority meets its rule. That still holds after one change of the data nodes, so F24 allows only one at a time.
But the removal of a `Joining` member skipped every check for other changes. An added node is not yet in the topology at that point. A restored cluster's members are.

| Option | Result |
|---|---|
| Let such a removal wait for every other change | Not built: two absent members would block each other's removal |
| Let it wait for the last change of the data nodes | Not built: with four of nine nodes present, no majority of eight could complete the first removal |
| **Let it wait for that change, if half of the earlier data nodes have joined** | Chosen. Fewer cannot have admitted a write. That many are a majority after one removal, unless one is [the removed node](f274-leaving-member-blocks-removals.md) |

**Cost.** The second removal waits for one round of replication. If the nodes that have joined are too few for it because some have failed since, it waits until one of the others starts, with an empty disk if need be. No format changes; it needs cluster version 4, which every new restore has.

**Tests.** `TestRemovalsBeforeTheFirstJoinDoNotCommitAWriteBelowItsFloor` and `TestRestoredClusterServesOnceItsAbsentMajorityIsRemoved` in the simulator.
On real processes, a model-written test saw the write commit on four nodes before the fix, and the second removal refused after it.
