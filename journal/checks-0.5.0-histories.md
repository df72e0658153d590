# Checks of 0.5.0: recorded histories, new seeds and safeguards

A model that had written none of the changes ran these checks.

## Histories

Clients pipelined writes under 20 scopes, resends, `CANCEL`, `OUTCOME`, `AWAIT`, snapshots and feed pages through real nodes and two routers, on four cores of a busy machine.
Meanwhile nodes were killed, paused, frozen, partitioned, wiped, damaged, rolled back, added and removed, single channels stalled, and all nodes restarted. No power loss was simulated.
The checker replays the commits in version order, compares every reply, and searches for cycles. It is that of 0.3.0 without its exemptions for F25, frozen leaders, unreported rollbacks and `UNKNOWN` without an ID.
It rejects 26 planted violations, of which 5 are for the two new checks: final errors, and complete lists of lost writes.

54 runs used 25 commits from 15d6b11f to 29384ace, on 3 to 10 members. 25 of them had `value_log`. They had 10.4 million commands, 2.5 million commits and about 3,500 faults.

| Promise | Result |
|---|---|
| No write is lost while a holder's disk survives; strict serializability; rules, floors, snapshots and the feed | No violation |
| `REFUSED` and `ABORTED` are final | 327,637 IDs had one. None committed |
| Every lost write is listed | All 493 were, 30 of them from the leader's own clients |
| `cancelled` is final | [F392](bugs/f392-pending-after-cancelled.md), fixed |
| A snapshot is `LOST` only if the node and the leader lack it | [F393](bugs/f393-held-snapshot-lost.md), fixed, and [F394](bugs/f394-lagging-node-says-lost.md), fixed |

| Other alarm | Judgement |
|---|---|
| An incomplete list after the leader's loss alone, in three runs | The checker's error: it overlooked a second node's crash. The corrected checker accepts those histories |
| A stalled leader stayed for up to 50 s | The documented backoff from the third stall in a row |
| A row outlived its `TTL` by an hour | The documented case of two reachable members whose clocks disagree |
| No reply for 10 s, to 8 commands in two runs | No leader was silent for 4.5 s at a time, as far as the logs show. In one run a leader without a majority held them for 6 s. What each waited for was not traced |
| No recovery after a majority had restarted | The harness's file listed seven nodes that were never added, for which starting nodes wait ([F335](bugs/f335-outdated-member-ends-the-wait.md)). It now lists only members |

## Seeds

85,000 seeds from 100,000,000 on ran in batches of 5,000, on 14 commits from 083b549f to 29384ace. 613 ended in need of `recover`, and skipped some checks.
One failed: 100007580 at 083b549f. The mirror had only a `CANCEL`'s record of a write, and the oracle demanded its operations. The oracle's correction in 460f0f8f alone makes it pass at 083b549f.

## Safeguards

`mutate` runs every directed test for each mutation, and one pass took over four minutes. So 322 mutations would have taken about a day.
Instead, one build had all mutations, an environment variable chose one, and the likeliest tests ran first, until one failed. Two mutations of constants were built separately.
At 14faaf74, nothing in the runner's packages noticed these, within 300 seeds and all but the slowest tests:

| Mutation | Cause | Repair |
|---|---|---|
| `evidence_reaches_merge` | The mirror now reveals that loss too | The test also runs without a mirror |
| `handover_fences_no_table` | Its test looked only after the heal, in 0.4.0 too | It also looks before |
| `evidence_reaches_failover`, `lift_is_conditional`, `overlay_supersedes_intent`, `trimmed_entry_starts_catch_up`, `backlog_has_small_chunks` | No test failed | A unit test for each |
| `set_aside_outlives_loss` | Its test is in a package that the runner omitted | The runner includes `node/repair` and `gateway` |
| `uncertain_sole_holder_fences` | `mayRestOnRollback` implies that condition | Both the condition and the mutation are deleted |
| `resume_needs_step` | A revocable write also waits for its decision, which needs a step | The mutation is deleted |

A model-written review confirmed both deletions:

- Rules are monotonic, and an uncertain sole holder meets the rule alone. If it is unaccounted, `IsCoveredBy` is false. Otherwise it is a candidate of `mayRestOnRollback`, which tries at least one. So `needsFence` is true either way.
- `resume_needs_step` is harmless, but not equivalent. Without `isMet`, a write can be resumed once a rule holds, before it is safe or has a grant. That is all that a decision needs, and the commit still needs `isMet`. `decision_needs_step` tests the remaining condition.

A second pass at b655a261 detected 330 of 334. The other four were detected singly, at 28c5fd2b or just before it.
`backlog_logs_no_cancellation` is one of them: its test takes 200 s to fail.
