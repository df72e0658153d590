# F107: a snapshot omitted the write before it in its pipeline

**Found by** a model-written test of the core.

**How it showed.** A client pipelined a `PUT` under `ALL CLUSTER` and a `SNAPSHOT`. The write waited, the snapshot was answered, and the leader crashed. The gateway resent the write, which got a receipt, but the snapshot lacked it.

**Cause.** The check that keeps a resend behind later commands of its connection did not count a snapshot as a read.

**Fix.** A new snapshot counts as a read of every key. The write is then not resent, and gets `UNKNOWN`, as it does before a `RANGE`. An earlier read is not resent either.

**Cost.** Those commands fail in a failover instead of being delayed.

**Test.** `TestSnapshotOmitsNoSuccessfulWriteThatPrecedesItInItsPipeline` in the simulator.
