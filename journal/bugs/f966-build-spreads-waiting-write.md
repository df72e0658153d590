# F966: during an index build, one waiting write delayed other keys and all expiry

**Found by** a model-written test.

**How it showed.** A replica was dead, and one `PATCH` under `ALL CLUSTER` waited for it during a build. `majority` writes of neighbouring keys were `ABORTED` after 2 s, and a row of another table outlived its `TTL` by 9 s.

**Cause.** The build's batch of up to 2,048 rows read the waiting write, and was suspended with it. Every later write of one of its entries followed the batch. An expiry that did so had a predecessor but no dependency, so it counted as independent, and every later scan waited for it.

**Fix.** A row whose value, or the owner of whose unique value, comes from a write that can be suspended gets a batch of its own. That batch omits the progress row, which `index list` reads, and so do clients' writes while a unique index is built again. The next batch stores the progress. An expiry with a pending predecessor counts as dependent.

| Rejected option | Why |
|---|---|
| End the batch before the row, and wait until it has no pending write | A row that always has one would stop the build |
| Skip the row, since its write maintains the index | That write may abort, and it adds only the entries that it changes |

**Costs.** Up to two more commits for each such row. The build itself still waits for the write, and so do the builds behind it.

**Test.** `TestBuildDelaysOnlyTheKeyOfAWaitingWrite` in `internal/verify/sim`.
