# F196: an increment without its base advised to resume

**Found by** a model-written test of `prune` beside increments.

**How it showed.** `prune` deleted the base of a running increment. The increment failed with "repeat the command to resume", and the repetition failed too.

**Cause.** Every failure after the first stored part got that advice, and left the node's snapshot open.

**Fix.** If the base is damaged, missing or marked, the command ends its snapshot, and advises another base or none.

**Cost.** None.

**Test.** `TestIncrementWhoseBaseWasPrunedGivesAdviceThatWorks` in `internal/node`.
