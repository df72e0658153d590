# F73: `plan --down` promised a leader, and omitted a fence

**Found by** a model-written test of the operator's tools, which caused the planned outage.

**Symptom.** With a `leaving` member, the plan kept the leader through an outage that stopped the cluster. A table with the minimum rule `ASYNC` was fenced, but not listed.

**Cause.** The plan had its own copies of two rules. Its majority omitted every leaving member, although one votes until it is deleted. And it required each rule to imply the minimum rule, which `ASYNC` does not demand.

**Fix.** The majority is that of `GetQuorumMembers`, for `plan` and for the guard of `--yes`. Only the member that the guarded command itself removes is left out. A minimum of `ASYNC` admits every rule.

**Cost.** None.

**Test.** Two cases of `TestPlanFollowsTheLiveState` in `internal/node/admin`.
