# F931: a fence ignored the copy of an acknowledged write on a demoted node

**Found by** a model-written test: simulator seed 1427008901.

**How it showed.** Only the leader and a node that was being demoted stored an `ASYNC` write. The leader rolled back. The other node, by then a read replica, held the write as an orphan, but the fence lifted without a merge or a record.

**Cause.** The merge discarded the reports of read replicas, and a loss check stopped awaiting a node once it no longer voted.

**Fix.** A read replica's orphans are merged like any others. Its log still counts toward no rule and proves no write. A loss check awaits a node for as long as it is a member.
Every node reports while it has an orphan log, and an orphan above a check's index is evidence even if the check does not name its holder.

The first patch also let such a log replace a commit decision, and still cleared a demoted node from a check.

A fence does not await a read replica, and records no offer of one: no grant has relied on it. If it reports after the lift, the write is lost, and the gateways' lists or the loss check name it.

**Tests.** `TestOrphansOfADemotedNodeAreMerged` and `TestOrphansOfADemotedNodeTurnALossCheckIntoARecord`.
