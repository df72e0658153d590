# F205: a snapshot was `LOST` on a rebuilt leader, which the reference did not list

**Found by** a model-written test of reads. A node was cut off beyond `log_retention`, was rebuilt without a restart, and then led. It answered `LOST` for a snapshot that the other nodes still served.

**Cause.** A snapshot is a state of the node's own store. A rebuild replaces that store, and a checkpoint holds only the current state. The reference named only restarts and full disks.

**Change.** Only the reference: it now lists rebuilt and added nodes. The behaviour is the same, and `LOST` is no wrong answer. Serving such reads would need a relay to a replica that has the snapshot, which was not built.

**Test.** `TestRebuildClosesSnapshots` in `internal/storage/kvstore` shows the behaviour.
