# F377: after a second restore of one backup, `LOSSES` could omit every write of the first

**Found by** a model-written check of [F300](f300-no-record-for-later-epochs.md), on real processes.

**How it showed.** A backup was restored, that cluster and a restore of it acknowledged 2,002 writes, and the same backup was restored again. In three of three such restores, no element of `LOSSES` named any of those writes.
A client that compares its receipts with the records takes them for kept. `AWAIT` was right.

**Cause.** `last_epoch` ends below the new cluster's own epochs, and each restore draws those independently. So the earlier restore lies above the bound in half of all cases. The same holds for a restore of an older backup after a first attempt.

| Option | Assessment |
|---|---|
| State the limit in the docs | They did. But the reply looks complete, and the user cannot see which case applies |
| Give a later restore later epochs, by the wall clock | The random range must stay far above the 10^10 of a restart. Within 2^53 for a century, that orders only restores that are days apart |
| An element for each range of epochs that the cluster has not used | Every restart of all nodes would add one, and a monitor would report a new loss |
| **A field `foreign_epochs` of the restore's element, computed for each reply** | Chosen. It stores nothing, and it also ends the limit of 100 restarts of the old cluster |

`last_epoch` stays, because it is true for ever. The last foreign range is open, and this cluster's next restart of all nodes moves into it. So the field applies only to receipts that preceded the request, for which the leader has confirmed the state.

The ranges keep the distance of `IsForeign` from the cluster's own epochs, so a failover changes no answer. Two restores come that close with a probability of about 2 in 100,000.

**Test.** `TestLossesOfARestoreIncludeTheWritesOfAnotherRestore` in `internal/node`.
