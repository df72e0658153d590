# F300: after a restore, no loss record covered the epochs after the backup

**Found by** a model-written review of the documents, which stated the gap.

**How it showed.** The old cluster had a failover after the backup, and acknowledged more writes. `LOSSES` of the restored cluster named only the end of the backup's own epoch. A client that compared its receipts with the records took the later writes for kept.

| Option | Assessment |
|---|---|
| A separate record for the next epoch | The operator would acknowledge two epochs for one restore, of which one may never have existed |
| Derive it from the gap between two epochs of the history | It needs no format, and covers earlier restores. I began with it, but a restart now [skips epochs](f40-new-clusters-share-positions.md) too, so a gap proves no restore |
| A flag for all later epochs | A client cannot evaluate it, because the new cluster's own epochs are later too |
| **`last_epoch` in the record of the backup's last epoch** | Chosen. It is the last epoch before those of the new cluster |

**Fix.** A restore and a recovery set `Loss.LastEpoch`. The bound must exceed the old cluster's epochs, which rise by up to 10^10 at each restart of all nodes. With a new epoch drawn from the next 10^12, one restart would have passed it about once in 200 restores.
So the draw now starts 10^12 later, which takes at least 100 such restarts after the backup. `AWAIT` answers `LOST` in any case. The bound missed the writes of another restore: see [F377](f377-no-record-for-another-restore.md).

**Test.** `TestLossesOfARestoreIncludeTheEpochsAfterTheBackup` in `internal/node`.
