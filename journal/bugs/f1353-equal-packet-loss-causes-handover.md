# F1353: equal packet loss on all nodes causes a handover

**Partly open.** It delays writes for about a second, and fails none.

**Found by** a model-written test on real processes, before the release.

**How it shows.** Three nodes each lose 5% of their packets, under 100 writes/s. The writes are late, and the leader hands over as slower than other nodes: its median delay was 42 to 102 ms, and a candidate's 1 to 5 ms.

**Cause.** [A failing leader](../failing-leader.md) compared the medians of one instant, and did so again with every heartbeat. Under loss a median jumps between those values on every node.

**Fix.** That comparison takes the lowest of the leader's 15 samples. A leader with a constant delay of 130 ms still handed over after 1.5 s. One with an intermittent delay waits for the rule that needs a high median for 2 s.

| Version | Runs of up to a minute with a handover |
|---|---|
| 0.5.0 | 0 of 4 |
| Before the fix | 3 of 3, each within 12 s |
| After it | 1 of 5, after 43 s |

**What remains.** Loss can delay all 15 samples, or keep the median high for 2 s. Which rule caused the one handover is not known. A longer window would delay the replacement of a leader that is really slow, and was not tried. The successor stays for 2 minutes.

**Test.** `TestFailingLeaderStaysWhileAllNodesHaveIntermittentDelays`, and `TestKnownBugF1353DelaysThatCoverEverySampleCauseAHandover` for the rest.
