# F936, second part: `LOSSES` could report a surviving write as lost after a second restore

**Found by** a model-written review. It was reproduced on the control state, not on real processes.

**How it showed.** A restored cluster restarts twice. A fork removes the epoch between the restarts from the history, and a merge keeps its writes. After another restore, the first restore's record had that epoch in `foreign_epochs`.

**Cause.** Only `State.Skips` showed that the epoch was the cluster's own, and a restore dropped that field.

**Fix.** A restore or recovery keeps the epochs in `State.EarlierSkipEpochs`. It cannot keep `Skips` itself, whose first element marks the start of the present cluster.

**Not changed.** The last range of `foreign_epochs` includes the epochs to which the cluster may later skip. Each reply is right for every receipt that precedes it, and a later reply omits those epochs.
No range can omit them in advance, because two restores of one backup draw from the same numbers.

**Test.** `TestSecondRestoreDoesNotReportAMergedEpochAsForeign` in `internal/metadata`.
