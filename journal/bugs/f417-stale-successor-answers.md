# F417: answers of an earlier successor check let a leader resign

**Found by** [a model-written review](../checks-0.5.0-successor-check.md), and reproduced in the simulator. It was never released.

**How it showed.** A leader on a saturated link was replaced. Within the next 31 s, the log was blocked between all nodes. The new leader resigned, which is [F383](f383-resignation-without-a-successor.md) again.
If all links became slow instead, it resigned too, which is [F385](f385-resignation-on-shared-limit.md).

**Cause.** An answer to a probe with a rate counts for 31 s, because those probes are 30 s apart. A replica kept one answer and one probe time for both kinds of query, and kept them across epochs.
So an old answer passed a new query of either kind. A probe without a rate also passed a query with one for 2 s, and postponed that query's own probes by 30 s.

| Option | Verdict |
|---|---|
| Forget the answers whenever the query ends or changes | Not built. On a saturated link the query starts and ends with the lag, and frequent probes took 30% of the writes in F385 |
| Keep each kind's answers and probe time apart | Built. It fixed the blocked log, but not the slow links |
| **That, and forget both at a new epoch** | Chosen. It costs at most one more round of probes for each election |

The control plane now also ends a query with its epoch, and takes one only from the leader. Otherwise the old query would start the new epoch's probes. No test isolates these two conditions.

**What remains.** Within one epoch, a passed check of the rate still counts for 31 s.

**Tests.** Both `TestAnswersOfAnEarlierSuccessorCheck...` cases in the simulator fail without the fix. `TestAnswersCountOnlyForTheirKindOfSuccessorQuery` covers one epoch.
