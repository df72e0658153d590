# F426: a conversion could leave a span's old copies on the disk

**Found by** `TestEveryPowerLossDuringAConversionLeavesAPrefixThatResumes`, on a loaded machine. No release had this bug. It cost space, and no row was wrong.

**Cause.** The pointers of the first span had stopped in L5, above their old copies in L6. Pebble's `Compact` fixes its last level when it starts, and another compaction can take the old copies further down meanwhile.
That sequence is my inference from the tree and from Pebble's source.

**Fix.** The converter repeats the call until one has begun with files of the span in one of the last two levels.

**Test.** That test. Before the fix, four of six processes that repeated it failed within 30 s. After it, the same six passed 38 runs.
