# F1020: the archive kept a lost write, and never advanced again

**Found by** a model-written test with two data nodes, a witness and an archiver.

**How it showed.** a1 served alone, and crashed with its last record torn, after the archiver had read that write. The cluster recovered by itself. The archiver then only logged that its position was not in the history,
and an export from the archive had the lost write, but none of 100 later `ALL CLUSTER` writes.

**Cause.** A node gave the archiver every applied entry, as in [F908](f908-feed-publishes-a-lost-write.md).

**Fix.** A batch ends at the leader's traced index, below which no failover loses an entry. [Where the feed and the archive end](../feed-majority.md) has the options.

**Cost.** While one of two data nodes serves alone, a write reaches the archiver only after the witness has a disk stamp that covers it.

**Test.** `TestArchiveOmitsAnAppliedWriteThatAFailoverCanLose` in `internal/node/admin`.
