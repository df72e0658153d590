# F236: a crashed leader's gateway was exempt although another node was the only holder

**Found by** a model-written test of the core, on real processes.

**How it showed.** A leader with a slow disk acknowledged to its own client an `ALL (b)` write that only b1 had stored. All nodes crashed, and b1 returned as a recent image. The write was gone, and `LOSSES` was empty after 10 minutes.

**Cause.** No loss check awaits the gateway of the epoch's restarted leader, because every crash of that node would then leave a record. That reason holds only for a grant which needs the leader's own rollback, but the exemption applied to every grant.

**Fix.** The exemption ends if other crashed nodes meet a grant without the leader's rollback, at a lift and at a failover. Cleanly stopped nodes do not count, or a crash of the leader beside a restart of a replica would leave a record.

**Cost.** If the leader and all nodes of a weak rule crash while it has a table grant, the leader's own clients now cause a `possible` record after 10 minutes, as those of a crashed router already did. It needs cluster version 4.

**Tests.** `TestLeadersGatewayCountsIfAnotherHolderHasCrashed` and `TestFailoverAwaitsTheLeadersGatewayIfAnotherSoleHolderHasCrashed`.
