# F216: clean restarts behind a fence hide an earlier rollback

**Open.**

**Found by** a model-written test of the fix for [F190](bug-f190-clean-shutdown-leaves-a-record.md), on real processes.

**How it showed.** A router acknowledged a `MAJORITY ORIGIN_GROUP` write, and then crashed with every node. One holder lost its disk, and the other returned as a recent image. While the fence stood, the group's running nodes were stopped cleanly and started again.
The write was gone, and `LOSSES` was empty after 10 minutes. Without the clean restarts it had a `possible` record.

**Cause.** A report's `FollowsCleanStop` describes only the node's last process. A clean stop erases an earlier crash, and the loss check then ends without a record although a gateway is silent.

No fix was attempted.

| Option | Assessment |
|---|---|
| Undo the fix for F190 | Ends this bug, but a clean shutdown could leave a false record again |
| The leader remembers a report that followed a crash | Incomplete: a new leader forgets it, and the node may stop before it reports |
| Keep the last epoch of a crash across clean stops, and compare it with the fence's | The likely fix. It changes what a node stores and reports |

**Test.** `TestKnownBugF216CleanRestartBehindAFenceHidesARollback` is an expected failure.
