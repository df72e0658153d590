# F384: a leader that got no requests stayed if only two data nodes ran

**Found by** a model-written check of the [stalled leader](../stalled-leader.md) on real processes.

**How it showed.** With two data nodes and the requests to the leader blocked, the other node's clients could neither read nor write until the fault ended. The same held with one of three nodes down.

**Cause.** A stall had to affect a majority of the data nodes, and the one replica is none. Without other evidence, the fault could also have been that replica's.

**Fix.** The [successor check](f383-resignation-without-a-successor.md) gives that evidence. So the leader now resigns if the gateways that reach it are no majority, and a replica has shown that a majority would reach it.
The rule for the log is unchanged: the replica has the shorter log, so it could not win the election.

**Result.** Both nodes' clients are served after 2.1 s.

**Tests.** `TestLeaderOfTwoRunningNodesIsReplacedIfRequestsDoNotReachIt` and `TestLeaderOfTwoNodesStaysIfRequestsFailInBothDirections` in the simulator.
