# F306: a leader whose heartbeats passed but whose log did not was never replaced

**Found by** a model-written test of network faults, with `quorate fault stall-log` on the leader.

**How it showed.** No write succeeded for the 45 s of the fault, and `switchover` was refused. The simulator then showed the same for blocked confirmations, requests and replies, and for paths that lose only large packets.

**Cause.** Only the lease decided whether a leader works, and heartbeats are small messages on their own connections.

**Fix.** Such a leader resigns, and the election ranks it last. [The stalled leader](../stalled-leader.md) has the rules, the options and the costs.

**Tests.** `cases_stalled_leader_test.go` in the simulator, and its random faults `stalled_leader` and `large_message_outage`.
