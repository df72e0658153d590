# F216: clean restarts behind a fence hid an earlier rollback

**Found by** a model-written test of the fix for [F190](f190-clean-shutdown-leaves-a-record.md), on real processes.

**How it showed.** A router acknowledged a `MAJORITY ORIGIN_GROUP` write, and then crashed with every node. One holder lost its disk, and the other returned as a recent image. While the fence stood, the group's running nodes were stopped cleanly and started again.
The write was gone, and `LOSSES` was empty after 10 minutes. Without the clean restarts it had a `possible` record.

**Cause.** A report's `FollowsCleanStop` described only the node's last process. A clean stop erased an earlier crash, and the loss check then ended without a record although a gateway was silent.

| Option | Assessment |
|---|---|
| Undo the fix for F190 | Ends this bug, but a clean shutdown could leave a false record again |
| The leader remembers a report that followed a crash | Incomplete: a new leader forgets it, and the node may stop before it reports |
| No clean stop counts for a fence that already stood | Needs no new field, but a clean shutdown and a rolling restart behind its fence would leave a false record |
| **Keep the epoch in which the node caught up after its last crash** | Chosen |

**Fix.** The stamp of a clean stop holds that epoch, and each later clean stop copies it. The merge compares it with the fence's epoch, as it does the `CompleteEpoch` of the process that followed the crash. So a clean restart changes no outcome.
Seal reports need nothing: a node records a clean stop only after it has caught up, from when on a failover trusts it anyway.

**Cost.** One integer in that stamp and in a merge report. It needs cluster version 4, as loss checks do: a clean stop before `upgrade finalize` stores none.

**Tests.** `TestCleanRestartsBehindAFenceDoNotHideARollback`, and `TestSimultaneousCleanStopsLeaveNoLossRecord`, which now also restarts the holder behind the fence.
