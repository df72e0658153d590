# F1090: `recover` committed a write although a merged orphan log had its abort

**Found by** a model-written review. It was shown on constructed directories, not on real processes.

**How it showed.** An undecided write preceded the fork, and its abort record followed it. The recovery merged that orphan log, and committed the write. A running cluster's merge leaves it out.

**Cause.** The suspended writes were committed before, and without, a look at the orphans' headers. That held for the store's intents, and for a log that ends at the fork.

**Fix.** Both first collect what the survivors' frames beyond the fork abort or suspend.

**Test.** `TestRecoveryLeavesOutAFencedIntentThatAnOrphanAborts`.
