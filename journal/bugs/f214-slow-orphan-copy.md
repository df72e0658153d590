# F214: one undecided orphan prolonged a fence beside a slow replica

**Found by** a model-written test of the fix for [F176](f176-dependent-orphan-dropped.md), on real processes.

**How it showed.** A restarted node on a link of 2 MB/s had to store an orphan log of 32 MiB. The fence lasted 69 s, and 2 s without the undecided write. Nothing was lost.

| Cause | Fix |
|---|---|
| The leader sent the remainder again a second after its last fetch, behind the copies that were still in flight | A probe follows each batch on the same connection. The node answers it after its pending appends, and gets no further pass before that |
| The merge then fetched from the last of the equally long logs, which could be the slow node's | Among those it avoids the receivers of a copy |
| `wal.AppendOrphans` rewrites the whole orphan file for each batch of 4 MiB | The batches collect in a temporary file. It replaces the orphan file when the copy ends, which `KindCopy` now names, or at twice its size |
| `status` advised restarting the node that was receiving the copy | It says to keep that node running, and says if an awaited node's disk is full |

A longer timeout was not tried: no timeout fits every link, as in [F52](f52-merge-on-slow-link.md).

**Result.** In the simulator, with a log of 4 MiB and 1 MB/s, the node was sent 29 MB and sent 10 MB back. Now it is sent under 4.8 MB, and the merge fetches nothing from it. On real processes the fence above lasted 38 s (one run, on a loaded machine).
That is two transfers: the orphans before the undecided one are merged first, so they reach the node through the log too.

**The rewrites.** For an orphan log of 120 MiB, the node wrote 2.9 GiB in all, and the fence lasted 26 s. Now it writes 1.0 GiB, log and store included, in 13 s (one run, on a loaded machine).
Appending in place was rejected: the file's header names its end, and a torn append would need a recovery of its own. The temporary file changes no format, and the doubling keeps the progress of a copy that is interrupted.

**A full disk** on a node that the rule needs holds the fence until space is freed or the node is declared lost. Both end it in the simulator. The fence did name the node, but not the cause, which the node now logs too.

**Cost.** Two message kinds, in cluster version 4 only. A node that restarts during the copy receives up to half of it again.

**Tests.** `TestOrphanLogCrossesTheSlowLinkOfACopyTargetOnce`, `TestFenceNamesACopyTargetWhoseDiskIsFull`, `TestAppendedOrphansAreWrittenAtMostThreeTimes` and `TestFenceActionKeepsACopyTargetRunning`.
