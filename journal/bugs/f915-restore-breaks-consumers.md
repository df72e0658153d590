# F915: a restore told even caught-up consumers to reload the tables

**Found by** a model-written test.

**How it showed.** A named consumer had acknowledged every change. After a backup and a restore it got `ERR ... reload the tables`. If the node's `archive` still named the old archive, it got `REFUSED` forever.

**Cause.** A restored node has no log before the restored position, and a cursor always precedes that: saving it is itself a write. The feed could not know that no change lay between. It also refused every archive with another cluster ID.

**Fix.** A backup records the index of each table's last write, a replay continues those, and `recover` reads them from the log. The new cluster keeps them in `State.InheritedLog`. The feed moves a cursor that has reached
its table's index to the restored position, whether it is named or not. For a cursor that is behind, the feed reads the old cluster's archive as far as that is in its history.

| Option | Against |
|---|---|
| Move the saved cursors at the restore | It needs the same indexes, and does nothing for a cursor that a client keeps |
| Put the log since the oldest cursor into the backup | It would hold deleted rows, which no later backup may |
| Derive the indexes from the rows' versions | A delete leaves no row |

A store does not know of the writes before its node's start, so a backup searches the log before that, in windows that double. At first it read at most 64 MiB, and a caught-up consumer with an older cursor had to reload.
The command now requests further steps of 64 MiB while it copies the rows, and the node keeps the result for the next backup. Storing the indexes in the store was rejected, because it adds writes to every apply.
On real processes a cursor 160 MB of log before the node's start now continues; before, it got `ERR`.

**Cost.** If a table is idle, the first backup after a node's start reads that node's whole log, in part twice.

**What remains.** A backup of 0.5.0 has no indexes. Nor can a backup vouch for a cursor that its node could not have served.
A consumer that is behind and has no archive must reload, because its changes are gone.

**Tests.** `TestOnlyAConsumerThatHasEveryChangeContinuesInANewCluster` and `TestRestoredClusterServesChangesFromTheArchiveOfTheOldOne` in `internal/node`, and `TestLogSummaryNeverPrecedesAWriteAndIsExactWithTheWholeLog` in `internal/node/backup`.
