# F10: intact replicas deleted a write that their leader had lost in a rollback

**Found by** a model-written review of the oracle's excuses (seed 42000521), and then shown on real processes.

**How it showed.** The leader returned as a recent image. Two replicas that started later truncated its acknowledged `ASYNC` write without an orphan log, and `LOSSES` was empty.

**Cause.** Only the leader is eligible for an `ASYNC` grant, so its uncertain report covered the grant, and no fence kept the epoch's entries.

**Fix.** A restarted leader's `ASYNC` grant now causes a fence, which merges from every node that reports. What follows depends on the [gateways' reports](f11-silent-rollback.md):

| The gateways | The fence |
|---|---|
| All have reported, and nothing is missing | Lifts at once. Later entries were never acknowledged |
| One has acknowledged a missing write | Awaits every absent data node, or `declare-lost`, and merges what they hold |
| Some cannot report, such as the leader's own | Waits a second for the other nodes, and lifts with a *loss check* |

A loss check names the nodes that have not reported. One that returns with later entries sets them aside, and the check becomes a loss record marked `possible`. They are not merged, because the table may
have been read and written since.

| Option | Verdict |
|---|---|
| Await every data node after each restart of an `ASYNC` leader | Rejected: with one node down, each ordinary crash would close the table until `declare-lost` |
| Merge a late orphan unless its key has changed | Rejected: a read or a condition may have seen its absence |
| Only keep and report, without a fence | Wrong: an orphan of another grant can have read the missing write (F27) |

**Cost.** It needs cluster version 4. If the leader restarts before the failover ends, its `ASYNC` tables are now fenced briefly; for a second if a node is down and the leader had clients of its own.
A `possible` record can follow a crash without any disk fault: a frame can reach a replica before the leader's fsync, and nothing tells the two apart.

**Tests.** `TestRunningReplicaRestoresAWriteThatItsLeaderHasRolledBack` and the others of `internal/verify/sim/cases_untraced_rollback_test.go`. The oracle excuses a rollback only if neither an intact copy nor the acknowledging gateway is left.
The fault suite fails on a `possible` record unless a data node has restarted or been declared lost.
