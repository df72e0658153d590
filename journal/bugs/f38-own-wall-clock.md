# F38: two replies showed one machine's wall clock

**Found by** a model-written test that followed every use of a wall clock. A restarted replica with a fast clock gave `ttl_ms` 0 for a row with ten minutes left,
and `losses --writes` dated a write an hour after the failover that lost it.

**Cause.** A node that had not heard a leader took its own clock for the cluster's time, and a gateway always did.

**Fix.** Such a node leaves its reads to the leader. The time of its log would need no leader, but is behind by the whole outage. A gateway uses the cluster's time,
which a router gets with each status of a node.

**Cost.** After a restart, a replica serves no `AFTER` read until it has heard a leader. A router's time is as late as the status was on its way, and is its own
clock beside nodes of 0.3.0.

**Tests.** `TestRestartedReplicaShowsNoTimeOfItsOwn` in `tests/outdated`, and `TestRetainedWriteHasTheClustersTime` in `internal/gateway`.
