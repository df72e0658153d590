# F241: handovers repeated without end if every leader was slow

**Found by** a model-written test on full, equal links ([F137](f137-handover-backoff-lost.md)). It was reproduced in the control plane's test cluster, with a delay that follows the leader.

**How it showed.** Three nodes had 14 handovers in 70 minutes, and none of them helped.

**Cause.** Leading is the load, so every idle node looks faster. A node's backoff was always 10 minutes, after which the round began again.

**Fix.** The backoff doubles with each further handover of that node. It ends once no leader has probed for 10 minutes, so a later slow leader has every candidate.
Comparing with the delay that a candidate had as a leader was not built: it would bar a node whose own fault has been repaired.

**Cost.** While some leader has been slow or outside `preferred_group` throughout, a node can be no candidate for about as long as that has lasted. Failovers and `switchover` ignore the backoff.

**Test.** `TestHandoversBecomeRarerWhileEveryLeaderIsSlow`.
