# F114: an outage of the disk during a start set an intact store aside

**Found by** a model-written test of the fix of [F61](f61-bad-sector-stops-node.md), which had caused it. No release had it.

**How it showed.** Every read and write failed for 1.5 s while the store opened. Two of three nodes set it aside, and the cluster stopped.

**Cause.** A wrong guess: that an outage longer than the repetitions fails a sync first, because a node syncs every 100 ms. Nothing is synced while the store opens.

**Fix.** The read itself gets that evidence. After its repetitions it syncs a write to an unlinked file in the same directory, and reads once more.
Only a failure after a successful sync is damage; otherwise the node exits with 1. The repetitions now last 3 s.

**Cost.** One file creation and sync for each read of a bad sector.

**Test.** `TestOutageOfTheWholeDiskIsNoDamage` (`internal/storage/diskio`).
