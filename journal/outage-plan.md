# Predicting an outage

## Problem

Before maintenance an operator had to work out from the scope texts what would still commit. With `ORIGIN_GROUP` that depends on who leads afterwards.

## Options

| Option | Verdict |
|---|---|
| Evaluate each scope under the present leader | Wrong whenever the leader goes down, and when two nodes of its group do: it then hands over |
| Assume the worst successor, as the check for `--yes` does | Right for a confirmation, but it calls `group_strict` refused in outages after which it works |
| **Ask the code that decides** | Chosen. The ranking moved from `control` to `metadata.Ranker`. The quorum check is that of `--yes`, and coverage is the failover's |

Successors of equal rank can still differ in a scope's step, because the ranking counts only floors. The plan then gives the worst, and says so.

Table grants are lazy, so the open ones are not all that a later crash can fence. The plan adds each table's default scope, and every scope that has had a receipt in this epoch, since the
leader does not count those by table. That overstates, so each entry names its cause.

## Agreement

`go test ./tests/cluster -run TestPlanAgrees -plan-outages 77` killed 80 sets of members (60 distinct) of nine data nodes and a witness, under the fault suite's workload. In all 80 the leader was one
of those predicted, and the receipts of seven scopes settled as predicted. 14 left no leader. 17 fenced tables, and each time exactly those with the cause `open_grant`.
