# F169: a distant replica with packet loss kept changing its source, and its scopes stayed refused

**Found by** a model-written test of the fix of [F139](f139-distant-replica-changes-source.md). The fixes of [F56](f56-shared-catch-up-source.md) and [F55](f55-suspension-sustains-lag.md) caused it, so no release had it.

**How it showed.** One of five nodes had a delay and packet loss. The table has the share of `all` writes that succeeded, with 100 a second, on a busy machine.

| Link | 0.3.0 | Before | Only the first fix | Both fixes |
|---|---|---|---|---|
| 300 ms, 2% | 95 to 98% | 49 to 67% | 60% | 92 to 94% |
| 400 ms, 2% | 50 to 73% | under 1% | 7% | 49 to 53% |
| 600 ms, 1% | 23 to 36% | under 2% | 0% | 20 to 22% |
| Changes of source | 1 or 2 | 8 to 13 | 3 | 2 or 3 |

**Cause.** Two remedies for a backlog took each retransmission for one, and neither noticed that it had not helped.

1. One sample of the lag, at the end of a second, marked a source as too slow. A round over all sources then took a second each, and was repeated after 10 s.
2. Each lag above 1 s began or prolonged F55's refusal, which waits for a lag of 100 ms, or for a second without a new low. The next retransmission usually came first. The report did not name this cause, and it was the larger one.

**Fix.** A feed is too slow only if its backlog has stood throughout the measurement, which takes at least four round trips. Each change that does not help doubles that time, which replaces the timer of the rounds.
So that a replica does not wait for minutes when all peers have slow uplinks, it tries the leader after two of them.

A rise of the lag no longer prolongs a refusal in which it has fallen by a quarter. After a refusal that has not reached 100 ms, none is prolonged for 20 s, unless the lag reaches 100 ms meanwhile.

| Option | Result |
|---|---|
| Only the standing backlog | Enough for packet loss in the simulator, but a replica whose own link is too slow changed 36 times in 45 s without the rounds' timer |
| Four times as long after each slow source | Fewer changes, but the fourth slow source would be left after 85 s |
| Measure for a second, whatever the round trip | 5 or 6 changes on real processes |
| Only the pause of 20 s | 39 to 57% in the simulator at 400 ms, against 57 to 62% with the quarter, and 65 to 71% without any prolonged refusal |
| End a refusal at the replica's measured round trip | Not built: on a slow link that includes the queue that the refusal must drain |

**Cost.** With several slow sources, a fast one is found later: the fourth is left after about 8 s instead of 4 s. A distant, lossy replica still causes one prolonged refusal in about 20 s, so its scopes do a little worse than in 0.3.0.
If such a replica's delay ends while its link cannot carry suspended writes twice, the refusal that ends F55's equilibrium can come up to 20 s later.

**Tests.** `TestDistantReplicaWithPacketLossKeepsItsSource`, `TestChangeOfSourceThatDoesNotHelpBecomesRare` (17 changes in 45 s before) and `TestReplicaCatchesUpAlthoughMostSourcesAreSlow` in the simulator,
and `TestDrainThatDoesNotHelpIsNotRepeatedSoon` in `internal/engine/monitor`.
