# F1350: a rise of the latency to a majority caused a needless election

**Found by** a model-written test on real processes, before the release. 0.5.0 did not have it.

**How it showed.** Three of five nodes got a delay of 200 ms, under 100 writes/s. After 2 s the leader, whose own link was sound, resigned as stalled. Writes took up to 1.8 s, and then 0.2 s as before the election. A delay of 100 ms on every node had the same effect.

**Cause.** A path's base round trip never rises, so the delay counted as lag, and the writes were late. [The successor check](../failing-leader.md) tested only the rate, which such links carry.

**Fix.** The query names the longest round trip that counts: a third of the lag, plus twice the leader's base round trip, so that distant groups lose nothing. A replica keeps its measurements, and passes as soon as the lag has grown enough.
Comparing the lag with the heartbeats' round trip was not built, because a full link delays those too.

**Cost and limits.** The query has a second number from cluster version 6 on. Before that late writes do not count, so only failed writes can cause this election.
At a rate that turns on relays, the leader takes the delay for a queue. In the simulator a write then took 1.5 s, and the election still happens. The successor, whose base round trips are new, needed 0.4 s.

**Test.** `TestLeaderStaysWhenTheLatencyToAMajorityRises`. On real processes neither fault causes an election any more.
