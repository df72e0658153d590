# F1310: the oracle took a write that the merge had dropped for one that it had not read

**Found by** a model-written test: simulator seed 125000259 at commit 15fc2169. The bug is in the oracle. The product is unchanged.

**How it showed.** `durability: a1 gives up the writes above 40, but a1 has offered up to 42`, with two data nodes.

1. a1 is wiped. b1 leads under a log grant of its own, and gets a table grant for t1 under `MAJORITY ORIGIN_GROUP`.
2. b1 sends 40 to 42 to a1, and crashes without them. None of the three has a receipt.
3. a1 has not caught up, so it cannot lead. b1 is elected with the fork 39, and a fence with a `LogCheck` of all tables. a1 moves 40 to 42 to an orphan log.
4. b1 is wiped, and declared lost. a1 leads, and reads its orphan log to the end: the job has `lastIndex` 42, `merged` [40] and `dropped` [41 42].
5. The lift has `SurvivingIndex` 40 and names all three tables.

**Why the lift is right.**

- The merge must not copy 41 and 42. No table grant of the fence covers them, so the fence has not protected their rows from conditions and reads since the fork. The selection is the same as before [F1040](f1040-merge-drops-writes-of-a-sole-holder.md).
- The record must name them. b1 could have acknowledged them under its log grant and then rolled back, and its gateway, which would know, has not reported. A `SurvivingIndex` of 42, the only value that the check accepted, is the bug F1040.
- Nothing is destroyed: a1 sets the orphan log aside. With the new check the seed runs to its end at 15fc2169, and passes every other check.

**Cause.** `checkLiftAgainstOffers` read `SurvivingIndex` as the last orphan that the merge has examined. Since F1040 it is lower if the last writes are dropped. That fix had only a test of the merge alone, so the oracle had never seen such a lift.

**Fix.** The check compares the offers with `findExaminedIndex`. Without the tables of a `LogCheck` that is `SurvivingIndex`, as before. With them, it includes further orphans only if all of these hold:

- The first is a write that is neither aborted nor in effect, which is the only reason for a lower index.
- Each has reached this leader in the reply to a fetch.
- None had to be copied: a write under one of the fence's grants that is not aborted, has or needs no decision, and has read no missing write.

An exemption for every fence with a `LogCheck` would have been shorter. It would have hidden a merge that drops a write under a table grant, because the record then names that write, and the final durability check permits its loss.

**Strictness.** The new check still fails with each of these changes to the product:

| Change | Scenario | The oracle's message |
|---|---|---|
| The merge drops a write under a table grant | The new test | gives up the writes above 8, but a1 has offered up to 10 |
| The job fetches no orphan | The new test | The same |
| The record begins one index too early | The new test | The same |
| `loss_awaits_failed_holder` | `TestOfferedOrphanOutlivesItsHolderAndTheLeader` | gives up the writes above 4, but a2 has offered up to 5 |

**Test.** `TestLossRecordBeginsAtAnOfferedWriteToAnUnfencedTable` has the harder case, in which the dropped write has a receipt. It fails with the old check, and also without the fix of F1040.

**Not changed.** The test stalls the leader's store. If the sole holder has also applied the frames that it rolls back, the oracle reports `apply_order`. If the other node has learned that they are committed, it stops as diverged, and the oracle reports `crash`.
`revertDestroyedFrames` takes any node of a log grant for a second copy, even one that has not caught up and that no election considers. Both histories break the assumption that a sole holder keeps its log. Only drafts of this test have produced them.
