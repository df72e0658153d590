# F546: `recover --join` accepted a directory of another cluster

**Found by** a model-written review, before any release.

**Cause.** The token had only the new cluster and a position. Any directory with a lower position lost its control records, and offered its store to the new cluster.
Random epochs make the node find the divergence at its start, unless both clusters began with epoch 1.

**Fix.** The token names the old cluster too.

**Test.** `TestSurvivorOfAnotherClusterDoesNotJoin`.
