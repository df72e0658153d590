# F267: F251 remained for a user whose right was on the dropped table

**Found by** a model's reading of the fix for [F251](f251-drop-became-a-refusal.md), and reproduced against a mock leader.

**How it showed.** Before `upgrade finalize`, a `CHANGES` waited on a node that learned of its table's drop, and then reached no leader. A user with a right on only that table got `REFUSED no leader`.
Had the table and the right been created again, the repeated command would have returned the new table's rows.

**Cause.** A drop ends the rights on its table, so the command ended with `NOPERM`. That needs a confirmation, and only a drop was exempt from it.

**Fix.** Before cluster version 4, a node that cannot confirm the `NOPERM` reports the drop, if its state has one.

**Cost.** As for F251: [F225](f225-catch-up-during-changes.md) remains before `upgrade finalize`, now for these users too.

**Test.** `TestDropBeforeFinalizeEndsABlockedChangesWithARightOnItsTable` in `internal/frontend/respserver`.
