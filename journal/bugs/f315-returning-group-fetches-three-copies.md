# F315: a returning group fetched one copy for each node across the long link

**Found by** a model-written stress test of 0.4.0: each node of a returning group received 280 to 292 MB from other groups, and under 1 MB from its own.

**Cause.** A peer that was catching up or rebuilding could not be a source, and the same group was the weakest preference.

**Fix.** In a group that the leader measures as distant, a node catches up from a member of its group, and waits for one that is copying a checkpoint. [Read replicas](../read-replicas.md#who-feeds-whom) has the figures.

**Test.** `TestReturningGroupFetchesOneCopy`.
