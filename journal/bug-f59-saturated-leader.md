# F59: a leader with a saturated link keeps leading

**Found by** a model-written test of slow links.

**How it showed.** With 1 MB/s of writes and a leader's link of 1.5 MB/s, most writes failed for a minute or more beside eight unlimited links. `switchover` was refused.

**Cause.** A successor must be live, that is within 500 ms of the leader's log, and the leader's own link keeps every replica further behind. A handover would also have ended after 150 ms, and the old leader's longer log would have won the election.

**Fixed: `switchover`.** While most replicas lag, it accepts one that lags by up to twice the median, if its backlog takes under 10 s at its recent rate. The last stage waits for that backlog, for at most 10 s. Reads and writes stop meanwhile.
With the changes to the fan-out in [F56](bug-f56-shared-catch-up-source.md), two runs of the first case also served every write without a handover, at a p50 of 17 and 31 ms.

**Still open: the automatic handover.** It was built and undone. If a probe found half of the nodes much faster and no majority was live, any node that answered heartbeats was a candidate.
That left a link of 0.9 MB/s after 4.0 to 7.2 s in three of four runs. But every idle link looks faster than the leader's, so a burst on equal links stopped the cluster ([F136](bug-f136-needless-handover.md)), and leadership oscillated ([F137](bug-f137-handover-backoff-lost.md)).
A fix needs a measure of the candidates' bandwidth. The probe times only heartbeats, which a link that queues each connection separately does not even delay.
`status` lists the replicas as `catching_up`, with "its link from a1 is slower than the write rate".

**Tests.** `TestSwitchoverLeavesASaturatedLeader`. The expected failures are `TestKnownBugF59…` in the simulator.
