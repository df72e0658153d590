# F1130: a read replica published a write that a failover then lost

**Found by** a model-written review of the fix of [F908](f908-feed-publishes-a-lost-write.md), and shown by a model-written test on real processes.

**How it showed.** A read replica's control connections stalled, and the third data node was removed. a1 then served alone, and restarted from an image that was 50 ms old. The read replica's feed had a write that the cluster had lost.

**Cause.** The feed asks the leader for the traced index only if its node's control state has two data nodes. That of the read replica still had three.

**Fix.** The leader sends a read replica no frame above the traced index. Any other source is a second data node with that frame, or has it from one.
Asking the leader for each page of every read replica would cost the round trip that a distant one exists to avoid.

A restarted leader withholds nothing until it leads again, and need not: it sends only after its disk check, which makes its peers record the new run. On real processes it fed the read replica such a write, and an image from before that write then failed the check.

**Cost.** While one of two data nodes serves alone, read replicas are about 200 ms further behind.

**Test.** `TestReadReplicaGetsNoFrameThatCanVanishUnnoticed` in `internal/verify/sim`.
