# F287: a failed mount of a replica with the only current log needs `recover`

**Open.** It is an outage. `recover` kept the acknowledged row in the one run that tried it.

**Found by** a model-written test of failovers, on real processes. 0.3.0 has it too.

**How it shows.** On two data nodes and a witness, the leader's disk is slow, so the replica alone has a log grant. Both crash. The replica starts once without its disk, while the leader restarts.
No leader is elected again, although no file is lost.

**Cause.** An empty node may not replace the only holder of the log. That check is skipped while another member leads, because a leader rebuilds the replica from its own log. But that leader may have crashed, or may still do so.

| Option | Result |
|---|---|
| Apply the check under every leader | Not built: a leader with the whole log could not rebuild two wiped replicas of three, nor close their grant |
| Apply it to any sole holder of a log grant | `TestAwaitedProverGetsACheckpointWithoutLag` stalled: a new leader can need that join to begin its epoch |
| Apply it to a sole holder, if the leader can replace the grant by itself | Built in a05204ef, and undone. The original script passed 7 of 7 runs. But a leader that lags by over 500 ms takes no grant for itself, so a replica that was really wiped stayed out in 7 of 7 runs. A clean restart of that leader then needed `recover` too, from fewer faults than this bug |
| Also let a lagging leader take that grant | Not built: it changes when every cluster with an even number of data nodes relies on half of them |

**Tests.** The expected failure is `TestKnownBugF287…` in the simulator. `TestWipedReplicaThatWasASoleHolderJoinsARunningLeader` covers the join that a fix must keep, though not under a lasting lag.
