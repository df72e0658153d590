# F144: a removal before a member's first join stalled beside an absent node

**Found by** simulator seeds 80021110 and 80026505 at d34b95cb. It was not shown on real processes.

**How it showed.** A restored cluster has three data nodes and a witness. One is removed before it has joined, and another fails before a majority has stored the log up to that removal.
Writes were refused until the failed node returned, although the leaving one ran. Nothing was lost.

**Cause.** Since [F24](f24-half-grant-after-topology-change.md), the remaining node takes no half grant until a majority of the old data nodes has stored that log. The leaving node could be the second of them.
But `CanPromote` never promoted a member that was both joining and leaving, so it stored nothing.

**Fix.** From cluster version 4 on, such a member is promoted while the earlier base grant names it, the controller reaches it, and there are already two voters.

| Option | Result |
|---|---|
| Promote it whenever a rule names it | Not built: the disk check of a sole voter (F2) would have to wait for a removed node, which is often removed because it will never start |
| **Never as the second voter** | Chosen. That check still waits for every other member, and the second voter holds the later promotion in its log. A sole voter has no running witness or other data node, so the removal is not what stops it |

**Cost.** One more change of the quorum in such a removal. No format changes.

**Tests.** `TestRemovalBeforeTheFirstJoinEndsBesideAnAbsentNode` (simulator) and `TestLeavingMemberOfRestoredClusterIsNeverTheSecondVoter`. The 1,000 seeds from each of the two above pass.
