# F59: a leader with a saturated link kept leading

**Found by** a model-written test of slow links.

**How it showed.** With 1 MB/s of writes and a leader's link of 1.5 MB/s, most writes failed for a minute or more beside eight unlimited links. `switchover` was refused.

**Cause.** A successor had to be live, that is within 500 ms of the leader's log, and the leader's own link kept every replica further behind. A handover would also have ended after 150 ms, and the old leader's longer log would have won the election.

**Fix.** If a probe finds half of the nodes much faster and no majority is live, the candidates are the nodes that answer heartbeats. While most replicas lag, the engine accepts one that lags by up to twice the median.
The last stage of a handover lasts while the named successor receives the backlog that existed at its start.

Judging every lag against the median, always, was not built: with two data nodes the only replica would count as current, and a return to the preferred group could stop writes for a long catch-up.

**Cost.** Writes wait while the slow link carries the backlog. A `switchover` is still refused beyond 10 s of lag.

**Not covered.** The probe measures the delay of heartbeats. A link that queues each connection fairly can be saturated without delaying them; that leader stays until a `switchover`. `status` still lists the replicas as `catching_up`, with "its link from a1 is slower than the write rate".

**On real processes,** the leader of the first case handed over in four of six runs. In the other two it stayed, and served every write with a p50 of 17 and 31 ms, presumably because its fan-out now finds a route that fits.
With a link of 0.9 MB/s, below the write rate, it handed over after 4.0 to 7.2 s in three of four runs. In the fourth it still led after 15 s, without an error but with a p50 of 2.4 s, and a `switchover` worked. The cause was not examined.

**Tests.** `TestLeaderWithASaturatedLinkHandsOver` and `TestSwitchoverLeavesASaturatedLeader` (simulator).

**Still open.** The link that delays no heartbeat. No fix was tried. The expected failure is `TestKnownBugF59…` in the simulator.
