# F544: a survivor was useless between `recover --join` and its first start

**Found by** a model-written check on real processes, before any release.

**Symptom.** After `--join`, every `recover` of that directory failed with "the node has not joined a cluster". So a mistyped token cost a rebuild, and if the holder failed before the first start, no command could use the remaining copies.

**Cause.** The join sets the old control records aside and names the new cluster in the origin. A recovery accepted set-aside records only of the origin's cluster.

**Fix.** The set-aside records say that a change of cluster moved them, and a recovery uses them until the node has newer ones.

**Test.** `TestJoinedSurvivorCanJoinAgainOrBeRecoveredFrom`.
