# F176: a merge dropped a write that its router had reported

**Found by** a model-written test of the fix for [F151](f151-rolled-back-decision.md), on real processes.

**How it showed.** A group acknowledged two `ADD`s of one counter under `ALL ORIGIN_GROUP`, the first for a client of the leader and the second through a router. It missed the failover, and returned as a snapshot with both writes on two nodes and no decision. The counter was 0, and `LOSSES` was empty.

**Cause.** The first write had no decision, no receipt and too few copies, so the merge dropped it, and with it the second. Both lay below the end of the orphan log, where no check looks.

| Option | Result |
|---|---|
| Name the dropped orphans in the loss check, and record a loss at a late receipt | Built, and discarded: the oracle rightly refused the loss of a write that two intact logs held. It also missed the leader's own clients |
| Let a receipt decide the write's dependencies too | Not built: it misses the first write if nothing depends on it |
| **Relay the orphan log to the restarted nodes, and then merge** | Chosen (`internal/engine/merge/copy.go`) |

An orphan that restarted nodes can bring to meet its rule may have been acknowledged. Once they have stored it, it has met that rule in any case, so it commits without a decision or a receipt. An orphan that needs a node which has kept running is still dropped.
A node takes the frames only once its log has passed the fork, because the end of an orphan log also stands for the history below it.
An `ASYNC` write that had read the undecided one got no receipt in the simulator, since it waits until that decision is safe.

**Cost.** After the crash of all nodes of a weak rule, an unacknowledged orphan commits instead of being dropped, and the fence lasts for one more pass over the orphan log ([F214](f214-slow-orphan-copy.md) has the measured cost). If such a node fails again meanwhile, the fence awaits it. It needs cluster version 4.

**Tests.** `TestOrphanSurvivesImagesThatLackItsDecision`, `TestWriteWhoseOnlyDecisionIsRolledBackIsMerged` and `TestAppendedOrphansLeaveNoGapAndSurviveARestart`. On real processes both writes were lost in 3 of 3 runs before, and kept in the one run after.

## Before `upgrade finalize`

A node of 0.3.0 stores no relayed orphan, so the merge still dropped such a write silently. Two changes need no new command or message:

- A gateway's receipt decides its write and, transitively, the writes that it has read. That keeps both `ADD`s above, however many nodes have rolled back.
- If one restarted node meets a rule alone, a single rollback can take a decision. The lift then leaves a loss record that starts with the dropped orphan, unless every gateway has reported.

| Option | Assessment |
|---|---|
| Leave that record under every weak rule | Each crash of a group under load leaves such orphans, and version 3 cannot mark a record as `possible` |
| Merge the orphan, and lift once the nodes have stored the copy | Loses nothing, but after a mere crash a read can show a write below its floor, as in [F215](f215-floor-before-finalize.md) |
| Start the record before a dropped orphan that a merged one follows | After a mere crash it would name surviving writes |

**Cost.** The record also follows a mere crash of that one node, if a replica that missed the failover holds a write that the node had not stored. The oracle's check of offered entries allows exactly that record.

**What remains** before `upgrade finalize`, if the acknowledging gateway has ended: no record if several nodes roll back, where the assumptions allow one, or if a merged write follows the dropped one.

**Tests.** `TestReceiptDecidesTheWritesThatItHasReadBeforeFinalize`, `TestWriteWhoseOnlyDecisionIsRolledBackIsReportedBeforeFinalize`, and an expected failure of the rest. On real processes at version 3, both `ADD`s were lost in the one run before, and kept in the one run after.

**Ended** with [cluster version 5](../cluster-version-5.md): no node runs at version 3. The loss record of that version is deleted, with the three tests above.
