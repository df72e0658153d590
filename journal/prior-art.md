# Prior art

The problem: a commit should wait for strong replication while that is fast, and relax when it is not, without misleading the
client. This entry condenses a survey of other systems' documentation that preceded the design. Their pages were not opened
again for it, and none of its figures was measured here.

| System | What it does | What we concluded |
|---|---|---|
| EDB PGD | Commit scopes with `DEGRADE ON` and `ABORT ON`. A check every 5 s degrades or restores a scope, with no documented hysteresis. By default both sides of a split may degrade. A reply does not state the rule met | Keep its vocabulary. Check on every confirmation, damp restores, let only the lease holder degrade, and return a receipt |
| Oracle Data Guard, MySQL semi-sync | Turn asynchronous after 30 s and 10 s | The client must choose the floor, per transaction |
| PostgreSQL, MongoDB, Vitess | A cancelled or timed-out wait leaves the write committed | A timeout is `UNKNOWN`. `ABORTED` needs a replicated abort record |
| Valkey `WAIT` | Returns the count reached, but failover ignores it | A receipt is worth only what the election honours |
| Cassandra's downgrading retry | Deprecated: it gives the weak guarantee, more slowly | A degraded scope must not pay the timeout again, and must say that it degraded |
| Kafka | Lag counted in messages flapped on bursts | Measure lag in time |
| Flexible Paxos, FlexiRaft, Patroni | Elections must intersect every commit quorum; Patroni records the set first | Grants: announce a weak rule before relying on it |
| MongoDB rollback files, Patroni | A returning primary's tail is undone, or failover is forbidden while asynchronous | Neither: fence the affected tables, fail over, and merge the tail |
| CockroachDB | Byte tokens per replica; leases supported by a quorum | The same for flow control and the lease |

With nine data nodes, six of ten voters can elect a leader and miss both copies of an `ANY 2` commit. That rules out plain Raft on
the data log; see [two-planes.md](two-planes.md).

PGD's release notes are a list of tests to write: a degraded scope that still waited, a durable confirmation before the flush, lag
that read zero after a reconnect, and promotion of a lagging node.

On testing, FoundationDB and TigerBeetle rely on seeded simulation, and etcd and Jepsen on client histories of real processes.
Jepsen still found safety bugs in TigerBeetle, so we do both; see [fault-suite.md](fault-suite.md).
