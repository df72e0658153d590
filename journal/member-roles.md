# A role for each member

**Problem.** `Member.Witness` was the only distinction between members, in 53 uses. `!Witness` meant "stores the log" in some and
"a write may rely on it" in others, and `GetReplicas` returned both sets. A read replica stores the log but is relied on by nothing.

**Change.** `Member.Role` has two properties, `HasData` and `IsVotingReplica`, and `GetReplicas` became `GetLogRecipients` and `GetVotingReplicas`.
Each use was classified by asking what would go wrong if it included a node that only receives committed frames.

| Set | Users |
|---|---|
| Voting replicas | Rules, grants, seals, coverage, the rollback limit, merges, loss checks, successors, the live stream's fan-out, the second clock of a `STALE` read |
| Log recipients | Replication progress, rebuilds' followers, status, telemetry, `verify`, history, clients' addresses |

| Stored form | Verdict |
|---|---|
| A new `Role` field beside `Witness` | It needs a cluster version, and two fields can contradict each other |
| Keep the boolean, and add another for each role | A release that lacks the new field would take a read replica for a voter |
| `Role` is stored under the key `Witness`, as `false` or `true` | Chosen. The bytes are those of 0.4.0. A later role can be a string, which an earlier release rejects |

**Check.** The simulator's traces of seeds 1 to 100 and 60,000,000 to 60,000,100 equal the parent commit's.
The two sets are equal while only two roles exist, so no test checks the classification yet. `GetQuorumMembers` and the controller's
promotion of learners still assumed that every member votes. [Read replicas](read-replicas.md) changed that, and the stored form.
