# F287: a failed mount of a replica with the only current log needed `recover`

**Partly fixed.** It is an outage, and `recover` keeps the data.

**Found by** a model-written test of failovers, on real processes. 0.3.0 has it too.

**How it showed.** On two data nodes and a witness, the leader's disk was slow, so the replica alone had a log grant. Both crashed. The replica started once without its disk, while the leader restarted.
No leader was elected again, although no file was lost.

**Cause.** An empty node may not replace the only holder of the log. That check was skipped while another member led, because a leader rebuilds the replica from its own log. But that leader may have crashed, or may still do so.

| Option | Result |
|---|---|
| Apply the check under every leader | Not built: a leader with the whole log could not rebuild two wiped replicas of three, nor close their grant |
| Apply it to any sole holder of a log grant | `TestAwaitedProverGetsACheckpointWithoutLag` stalled: a new leader can need that join to begin its epoch |
| **Apply it to a sole holder, if the leader can replace the grant by itself** | Chosen |

**Cost.** Such a replica joins only once the leader has stored its own log. So if its disk is really lost, a leader whose disk never returns no longer rebuilds it from memory. It needs cluster version 4.

**Tests.** `TestReplicaThatIsASoleHolderIsAwaitedAfterAFailedMount` and `TestWipedReplicaThatWasASoleHolderJoinsARunningLeader` in the simulator. The original script failed 6 of 6 runs before, and passed 3 of 3 after.

**Still open.** The join is accepted as before while the leader could need it: before its epoch has begun, during a change of the data nodes, and if the half has several nodes. So it is before `upgrade finalize`,
which the expected failure `TestKnownBugF287…` shows.
