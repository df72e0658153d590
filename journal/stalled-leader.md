# Replacing a leader that holds its lease but cannot commit

[A later design](failing-leader.md) has replaced the rules for what counts as failing, the veto of weak receipts, and the timeouts of 15 s.

## The problem

A lease needs only small messages on the control connections. A leader kept it while its log was blocked ([F306](bugs/f306-stalled-leader-log.md)) or its link was saturated ([F59](bugs/f59-saturated-leader.md)), and writes failed beside healthy nodes.
Two earlier fixes tried to predict whether another node would be faster. Both handed over between equal links ([F136](bugs/f136-needless-handover.md), [F192](bugs/f192-link-probe-needless-handover.md)).

## The decision

The leader predicts nothing. It resigns once writes fail, so a wrong guess costs one election during an outage that exists already. `engine/stall.go` has the rules, and `engine/pathcheck.go` the check of the gateways' paths.

| Question | Choice | Reason |
|---|---|---|
| What counts as failing? | A majority lags by over 1 s, for 2 s in all, and a write has failed | The first idea was 2 s without interruption. But on a saturated link the refusals drain the backlog: in the simulator, 1.5 s of refusals alternated with 3 s of successes. Lag alone would depose a leader whose clients have long timeouts |
| Which replicas count? | Those that answer heartbeats and report no cause of their own | A successor needs a majority without the old leader. With stalled disks or a dead node it could not start its epoch, and reads would stop too |
| Does the resignation wait for the successor's backlog? | No | That wait was F136. No acknowledged write is in the backlog, and the gateways resend |
| What if only the old leader covers a table grant? | It still ranks last, and the table is fenced | `Unfit` ranks below fences, so one `async` write would have had it elected again. It runs, so the merge lifts the fence if its merge channel works |
| Who keeps the backoff? | Every member, from `State.Stalled` | A backoff of each node's own would let leadership visit all nine nodes first. With the log blocked between all nodes, the simulator has 4 elections in the first minute |

## What went wrong on the way

**The next leader was in the same faulty group.** With the links of a whole group blocked, the election kept the leader's group. The leader now names an affected node. That node then still lost: with its shorter log it needs more than the first majority's reports, and the controller did not wait for them. It now waits its grace period while a named successor does not win.

**The test of F192 has failing writes.** About half of its `majority` writes are refused, for longer than in the case of F59, and the lags look the same. No timeout separates the two honestly. The difference is that replies fill the link, and they follow the leader. So the leader compares what it sends besides the log with the log that it delivers, and waits for 15 s of failures if the former is more.
It does not wait forever, because a link can be both slow and busy with reads.

**Elections kept a tight cluster from converging.** `TestClusterConvergesAfterRandomFaults` has nine nodes whose links carry 2.5 times the write rate. After a fault, the leader's link is really saturated for some seconds, until fan-out and catch-up have found their routes. An election restarts that search.

| Rule | Seeds of 60 that did not converge in 30 s, under `all` |
|---|---|
| No resignation | 0; the slowest took 14.3 s |
| 2 s | 10 |
| The same, with fewer probes. The probes were the first suspect | 7 |
| 15 s if the stall began within 3 s of the election | 3 |
| 15 s until the replicas have once caught up | 7. The refusals let them catch up, and the lag then returned |
| **15 s during the 20 s after an election or a replica's return** | 0, without any resignation |

The longer timeout applies only while the log advances. A blocked log always gets 2 s.

**A weak commit is not a weak receipt.** The leader first counted commits. But its own gateway passes on no weak receipt until [a mirror](bugs/f297-incomplete-list.md) retains the write, so a leader without any data channel stayed although no client got one. It now counts the receipts that it releases.

**The gateways' paths.** The first version sent every gateway a small probe twice a second. It worked, but added idle traffic, although gateways send empty batches anyway. One flag in those batches now says that replies are missing, and probes are sent only while a path fails.
They are large because a path that loses large packets stops only the busy gateway, and the idle ones must show whose fault that is. Padding the heartbeats instead was not built: eight nodes would get 1.6 MB/s while idle.

## Results

The longest time without a successful write in the simulator, on three, four and nine data nodes. These are from seed 1 of the first version of the probes; the tests hold every case below 5 s.

| Fault on the leader | Gap |
|---|---|
| The log, the confirmations, all data channels, or large outbound packets | 3.15 to 3.35 s |
| Requests, replies, or large inbound packets | 2.25 to 2.85 s |
| An uplink of 0.3 or 0.8 times the write rate | 0.2 to 1.05 s, with refusals until the election |

Nine real processes on four cores, with 1,500 writes/s through a router. The runs are single ones.

| Link of the leader, relative to the log | Before | After |
|---|---|---|
| 1.3 | About 13,700 failures in 13 s, until the lease happened to expire | 5,126 and 4,389 failures in two runs, and one election |
| 1.0 | 10,600 failures in one of three runs | No failure, and one election within a second, which was too early to be this rule's |
| 4 | No failure | No failure and no election |

## Costs and limits

- The first version also resigned if the fault affected all nodes, and reads then failed. A [successor check](bugs/f383-resignation-without-a-successor.md) now precedes the resignation. On slow links it also [tests the rate](bugs/f385-resignation-on-shared-limit.md).
- A leader stays while any weak write commits within each 2 s, even if most writes need a majority and fail.
- A saturated link refuses writes for 2 s in all before the leader resigns, and for up to 15 s in the two cases above.
- With two data nodes, the leader resigns only [for the gateways' path](bugs/f384-stall-with-two-nodes.md). A blocked log would stop the other node too.
- Before `upgrade finalize`, members could not observe the backoff, so the rule is off.
