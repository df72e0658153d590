# F274: a removed member that started blocked every further removal from a restored cluster

**Found by** a model-written test of the fix for [F266](f266-overlapping-removals-after-restore.md), on real processes. It is a regression of that fix.

**How it showed.** Two of six restored data nodes had joined. A third was removed, and then started. Every later `node remove` was refused, so the cluster could not shrink to the nodes that it had.

**Cause.** The leaving member was promoted, so that it could hold the writes of the earlier data nodes ([F144](f144-removal-before-first-join.md)). That made half of them joined, as if writes had been admitted.

**Fix.** It is promoted only if writes may have been admitted without it. The refusal now also names its remedy.

**Cost.** None measured. A restored cluster that has never served does not count on a removed node to start serving.

**Test.** `TestLeavingMemberThatStartsDoesNotBlockTheNextRemoval` in `internal/metadata`. The original script passes.
