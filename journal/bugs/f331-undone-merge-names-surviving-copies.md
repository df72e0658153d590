# F331: the record of an undone merge named the writes whose copies had survived

**Found by** reading, in a search for other records with the cause of [F283](f283-divergence-names-merged-writes.md). It was not shown on a cluster.

**Cause.** If a failover loses the last copy of a lifted merge, `recordLostMerges` records a possible loss of all its writes. But the fork can lie between two copies.

**Fix.** The record has `IsMergeUndone`, and `LOSSES` removes the writes that still have a copy, as for [other records](../exact-loss-records.md). The flag needs cluster version 5.

**Test.** `TestRecordOfAnUndoneMergeOmitsTheCopiesThatHaveSurvived` in `internal/metadata`.
