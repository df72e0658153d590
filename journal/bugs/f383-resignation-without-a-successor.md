# F383: a stalled leader resigned although no other node could lead

**Found by** the author of the [stalled leader](../stalled-leader.md) in the simulator, and measured by a model-written check on real processes. It was never released.

**How it showed.** With the log's connections blocked between all three nodes, reads failed from the first election until the end of the fault. Release 0.4.0 keeps its leader, and serves them.
With the requests' connections blocked between all nodes, there were three elections in 15 s, and each one cut off the clients of the previous leader.

**Cause.** The successor was the only test of whose fault it was. But a leader serves nothing before a majority has confirmed its first entry, so that test cannot be undone.

| Option | Result |
|---|---|
| Let a leader read before its epoch has started | Not built. Its log may end with entries that no majority has, and a later election may drop them |
| Replicas probe each other all the time | Not built. Nine idle nodes would exchange 72 large probes in each interval |
| Replicas probe once their commit index stands still | Not built. It misses the gateways' paths, and needs exceptions for rebuilds |
| **The leader asks for probes when it is about to resign** | Chosen. It costs nothing otherwise, and added 0.1 to 0.2 s to the gap |

**Fix.** The leader asks on the control connections. Each replica sends a probe of 10 kB to the others, on the log's and on the gateways' connections, and answers once a majority has returned both. The leader resigns only for such a node.
The check can only prevent a resignation, so it cannot cause the handovers of [F136](f136-needless-handover.md). [F385](f385-resignation-on-shared-limit.md) added a rate to it.

The first version held an election right after the fault had ended: the probes passed before the leader had heard from all gateways again. So once the check has failed for 2 s, the stall must outlast a pass by 2 s.

**Result.** With the log blocked between all nodes, no read fails and there is no election.

**Tests.** `TestLeaderStaysWhileEveryNodeHasItsFault` and `TestStalledLeaderNamesASuccessorThatReachesAMajority` in the simulator. `TestElectionsBackOffWhileEveryLeaderStalls` now lets the probes pass, so that it still reaches the backoff; its assertions are unchanged.
