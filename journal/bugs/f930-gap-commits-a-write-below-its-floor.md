# F930: after a gap in one orphan log, a write with one copy committed below its floor

**Found by** a model-written test: simulator seed 1427009379.

**How it showed.** Only the leader stored a write whose floor was two nodes of its group. Damage left a gap later in its log. The other two nodes had never restarted, and their reports proved that the write had missed its floor.
The merge committed it all the same, without `declare-lost`, and a later leader lifted the fence without a record.

**Causes.**

1. A gap abandoned every grant of the fence, and an abandoned grant waives its writes' decisions.
2. Only the merging leader knew of that. The fence had the write's name, but a lift without a loss discarded it.

**Fix.** A gap affects only the grants that are uncovered without the nodes whose logs have it. That drops this write. For a grant that it does uncover, an undecided write may have been acknowledged:

| Option | Result |
|---|---|
| Commit it, and name it | The first patch. It still breaks the floor without a declaration |
| Await `declare-lost` | Not built: every node is running, so the operator would have to bar an intact one, possibly the leader |
| **Have the restarted nodes store it first**, as under an unverified grant | Chosen. The node with the gap has held the write, so it has then met the rule. Nodes that do not report were already awaited until their declaration |

Any leader now lifts with a loss record if an undecided write has a copy.

**Cost.** In the second case the fence lasts until the restarted nodes have stored the orphans.

**Tests.** `TestGapAbandonsNoGrantThatTheOtherNodesCover`, `TestUndecidedOrphanBeforeAGapIsMergedOnlyOnceItHasMetItsRule`, its twin for an intent, and `TestLiftRecordsTheUndecidedWritesThatAnEarlierLeaderHasLogged`.
