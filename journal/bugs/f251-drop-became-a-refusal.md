# F251: before `upgrade finalize`, a consumer on a paused node passed to a later table

**Found by** a model-written test of the fix for [F225](f225-catch-up-during-changes.md), of which it is a regression.

**How it showed.** A `CHANGES` waited on a node that was paused for 3 s, while its table was dropped and created again. It got `REFUSED no leader`, and the repeated command returned the new table's rows.

**Cause.** The timeout for confirming the drop ran from the command's arrival, so it had passed. And before cluster version 4, the repeated command cannot notice the drop.

**Fix.** That timeout starts at the drop. Before version 4 the drop is reported without a confirmation.

**Cost.** F225 remains before `upgrade finalize`.

**Test.** `TestDropBeforeFinalizeEndsABlockedChangesWithoutALeader` in `internal/frontend/respserver`.
