# F301: a delayed heartbeat set a node's cluster time back

**Found by** a model-written test of the dashboard. After a 30 s split without a majority, the election of the new leader had a timestamp 7 to 28 s early.

**Cause.** A member took the time in each heartbeat as the present. TCP delivers a heartbeat when a partition heals, however late. If the old leader sends no later one, the error stays
until a successor does. In the simulator a split of 20 s put a member 19.8 s behind. A router treated a node's status in the same way.

| User of that time | Before the fix |
|---|---|
| The start of a TTL | Correct. The write waits until another member has read its clock after the write's arrival, and that measurement replaces the adopted time. `TestTTLAfterDelayedHeartbeatsStartsAtTheTrueTime` passes without the fix |
| Deletions, frames and fence timeouts | Correct. Only the leader's own measurements feed them |
| Events, and the timestamps of saved catalogs and of lost writes | Early |
| The remaining TTL in a replica's read, and the expiry of its snapshots | Too long, and late |

**Fix.** A message proves only that the time is at least what it says. So a member keeps its own estimate, and moves it as little as possible into an interval (`ClampToInterval`).

- For a member, the upper end is its wall clock plus an offset, which the leader measures from the member's answers and sends in each heartbeat. An offset does not age in transit.
- For a router, it is the status's time plus the round trip of the request.
- The offsets need cluster version 5. Until `upgrade finalize`, a member adopts each heartbeat's time as before.

| Rejected option | Against |
|---|---|
| Never move the time back | A member whose clocks jump ahead would stay ahead for good |
| Compare the heartbeat with the member's own two clocks | A delay of an hour and a jump of both clocks by an hour give the same readings. Only a round trip tells them apart |
| Take the latest time of the heartbeats of the last second | It adds a threshold, and fails behind a standing queue that is longer |
| Ping the leader before moving back | It relies on the order of messages, which a relay does not keep |

**The other direction.** The leader added a whole round trip to each reading for its upper bound. So answers to heartbeats that were delayed by 2 s put its time 1.87 s ahead, and its
heartbeats passed that on. A leader resigns after 3 s without a lease, which had limited this. It now takes, of the ages that a reading may have, the one closest to its own clock.
A TTL is as safe as before: the bound still covers the reading of the member that checked it, and `TestClusterTimeBoundsHoldWithOneWrongNode` is unchanged.

**Cost.** About 3 bytes for each member in a heartbeat. A node that has just started learns the time one heartbeat later, and forwards its local reads until then. A member whose clocks jump ahead is
corrected one heartbeat later too, and only while the leader hears it.

**Tests.** `cases_delayed_heartbeat_test.go` in `internal/verify/sim`, and `TestDelayedStatusMovesNoClusterTime` in `internal/router`.
