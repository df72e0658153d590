# F144: a removal before a member's first join stalls beside an absent node (open)

**Found by** simulator seeds 80021110 and 80026505 at d34b95cb. It was not shown on real processes.

**How it shows.** A restored cluster has three data nodes and a witness. One is removed before it has joined, and another fails before a majority has stored the log up to that removal.
Writes are refused until the failed node returns, although the leaving one runs. Nothing is lost.

**Cause.** Since F24, the remaining node takes no half grant until a majority of the old data nodes has stored that log. The leaving node could be the second of them.
But `CanPromote` never promotes a member that is both joining and leaving, so it stores nothing.

**Not tried.** Promoting such a member if it already counts toward the rules, as a restored cluster's members do. The sole voter's disk check (F2) assumes that it is never promoted,
and would have to change with it.

**Test.** The expected failure is `TestKnownBugF144RemovalBeforeTheFirstJoinStallsBesideAnAbsentNode` (`internal/verify/sim`).
