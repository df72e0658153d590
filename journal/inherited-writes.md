# Writes that a new leader inherits without their floor

**Problem.** With one replica dead, a write under `ALL CLUSTER` waits. If the leader then stopped, even by SIGTERM, its successor committed
the write, because every inherited entry without an abort record did. A resend under `async` then got an `ASYNC` receipt on a table whose
minimum rule was `ALL CLUSTER`. 20 s of the fault suite's `stop-blocked-leader` gave 33 such commits and 51 such receipts.

## One round cannot do it

Take two executions. In one, c3 confirms a write, the leader acknowledges it, and both die. In the other, c3 dies a moment earlier, and the
leader before any timeout. The survivors' disks and memories are the same in both, unless the leader tells them of c3's confirmation before it
acknowledges. The write must survive the first execution, so it survives the second. No protocol that acknowledges after one round can differ.

| Option | Cost | Verdict |
|---|---|---|
| Log the steps, and abort what the seal reports prove unmet | The dead node reports nothing, so the write commits. A checker that demands the floor of every effective write failed 29 of 1,000 seeds | Released in 0.2.0, then removed |
| Keep it undecided until c3 returns | The dead leader is itself such a node, so every crash would block the keys of the last milliseconds until it returns | Rejected |
| Suspend every such write from the start, and commit its [copy](waiting-writes.md) | Every value is logged twice | Not built |
| One decided index per frame | A write that waits under one scope holds back those of every other | Not built |
| A decision that must be safe | `group_strict` would wait for a distant majority, which it exists to avoid | Not built |
| **A list of decided indexes, as durable as any acknowledged entry** | A second round, and a few bytes for each such write | Chosen |

I first rejected a second round because weak rules could not afford it. But a floor that every log grant implies needs none, and the others
can take theirs among the nodes of their own rule. p50 in ms of one client, 30 ms between groups, one run on a busy machine:

| | `strict` | `any_two` | `all` | `group_strict` |
|---|---|---|---|---|
| 0.2.0 | 35 | 5.2 | 36 | 4.4 |
| With decisions | 39 | 4.0 | 78 | 7.7 |

With an even number of data nodes a successor may serve with half of them, so a majority needs a decision too. The two executions above
apply, with the other half in the role of c3. An earlier checker failed 7 of 2,500 seeds until those floors counted.
The second round cannot be limited to the time in which a half grant is open: the successor opens one for itself, after the first leader has acknowledged.

## Decisions under a table grant

The entry can be on a majority while its decision is only in the leader's group. My first design let a fenced failover commit such a write,
which would have kept the defect for `group_strict` between distant groups. What it took to remove that:

- The successor **suspends** the write, the store keeps its intent while the table is fenced, and the merge resumes it if the orphan log has the
  decision. A merged copy would not do: a later delete below the fork has left no tombstone, but it has superseded the intent's key.
- **A dependent** that precedes the decision would be aborted by that successor. So it waits until the decision is safe, unless its own decision follows.
- **A stronger statement** about the write, by `AWAIT`, `OUTCOME` or an earlier step, is evaluated at the decision's index until that is safe.
- **A dropped table** stays in the log's list of fenced tables. At first it did not, so the store closed the intent, and the merge aborted an acknowledged write on its
  other tables too. That took no disk fault, and failed 4 of 480,000 seeds at `d3c102d` (3174424, 3201573, 4252719, 4332601).

A proof does not settle a write that has read a suspended one. At `f943b06`, seed 9101935 of 144,000 aborted such a write, which the isolated leader had
acknowledged, with no disk fault: the proof kept it from being suspended, and its dependency kept it from committing. It is now suspended too.

## Other choices

- The decision is logged as soon as a step holds, before the entry is safe, so a local round and a distant one overlap.
- The abort timeout gets one more second once a write is decided. Otherwise a timeout between one and two round trips would abort every write.
- A leader that hands over still aborts its unmet writes itself, so that its own clients get `ABORTED` and not `UNKNOWN`.
- Entries of 0.2.0 were acknowledged without a decision, so they commit. Its handover has aborted the unmet ones before a clean stop.
- The aborts travel in the epoch's first frame, so that no log has the one without the other. A write that read a revocable one logs its dependencies.

## What remains, and why

If all nodes that may hold a decision are given up, the two executions are again the same to the survivors, whatever the number of rounds: the
last round's holders are gone. One of them acknowledged the write, and a copy has survived, so it commits. That takes a loss record or
`quorate recover`, which aborts an undecided write only if it knows of a failover that did.

At first any loss on a write's tables sufficed. A model-written review of the floor checker showed that a lost `ASYNC` leader then committed a write under `ANY 1 (c)`,
although all of group c had reported without it. A merge now needs the loss of a grant for one of the write's own steps. Only a directed test checks that.

## Resends and AWAIT

A resend with a weaker scope than the table allows could be refused. But the write may have committed, and the minimum may have been raised
since, so it waits for the minimum rule instead. `AWAIT` names no table, so the leader reads the entry from its log, and only if some table has
a minimum rule that the scope does not satisfy. For an entry that has left the log, the reply is `UNKNOWN` unless it meets the minimum rules of
all tables. Naming those rules in its receipt was tried first, and failed the fault suite: 64,226 `AWAIT`s under `majority` got `ALL CLUSTER`.

Reading this code also showed that a minimum rule of `ASYNC` refused every stronger scope, since `MAJORITY CLUSTER` does not imply "the leader".

## A sole holder that loses the write too

In seed 10313561 at `03ba470`, one node meets `ALL ORIGIN_GROUP` alone and acknowledges a write. It then loses the write and its decision with the end of its log,
restarts, reports, and is cut off from the log for over a second. The successor has the write, waits for the proof for one second, and aborts it.
0.2.0 would have committed that copy.

| Option | Verdict |
|---|---|
| Commit at the timeout | Brings back a write that never met its floor, after an ordinary crash |
| Wait without a limit | Stops every table for one node |
| With two data nodes, require the decision on both | A write that is decided as the replica dies holds back `commit_index` until its abort timeout. Not built |
| **Treat the node's grant as uncovered until it has caught up** | Chosen. It stops no more than the node's absence would have |

- **A table grant** is fenced if an uncertain reporter meets it alone. The merge awaits that node only for an intent without a decision or a proof.
  Catching up and `declare-lost` both commit the write. The fence arises even if the node's log reaches the fork, because a proven write may have read a suspended one.
  So a quick restart of a sole holder costs its granted tables a fence until its first report.
- **The log grant of one of two nodes** delays the epoch's first frame. The leader runs meanwhile, since a checkpoint needs its directives, and `status` names the node.
- **Reports outlast their epoch** (`EarlierLogs`). The holder could catch up, lead the next epoch alone, and abort a `strict` write for lack of the other node's report.
- **A cluster that shrinks to two nodes** has entries without a proof in flight. Their decisions need both nodes.

I found the last two by reading, not by a seed. One row of `TestCrashAbortsWriteThatMetNoStep` relied on the timeout: it restarted the nodes of `ANY 1 (c)`,
which makes the execution indistinguishable from a rollback. It now cuts them off instead, and another test checks that the fence awaits the restarted ones.

In seed 33605059 at `80ed72b` the awaited node never caught up. The leader had trimmed its next entry but still cached it, so it kept the node on the live stream,
which omits trimmed entries. Lag normally ends that within 500 ms, but a leader that appends nothing measures none. A trimmed next entry now starts the catch-up itself.

## A copy on one of two nodes

The copy of a suspended write is its decision, and a successor drops every intent. A directed test lost an acknowledged write by rolling back the one node that had
the copy. A successor could resume such intents, but they may not fit in its first frame. So the copy must reach both nodes. If the other node lacks even the
original, the write is aborted at once, because an unresolved copy holds back `commit_index`.

## An abort on one of two nodes

While one of two data nodes holds the only current log, abort records, cancellations and conflicts have one copy too. In a directed test, a rollback of that disk
took an abort record, and the write then committed by its proof, after `ABORTED`. A successor cannot tell a lost abort record from a lost decision. The first fix answered
`UNKNOWN` for every abort and cancellation in that time, and let a rollback forget a `CONFLICT`. [A wait](#final-outcomes-on-one-of-two-nodes) has replaced it.

## A merge on one of two nodes

In a model-written review, a fence lifted while only the leader had the merged entry. The returned node deleted its orphan log, and a rollback of the leader then lost
an acknowledged write with no loss record. The lift now awaits that node's copy, unless `declare-lost` gives it up. So with two data nodes a
fence lasts until the returned node has caught up.

The first version missed two cases, each now a directed test: a fence that expired after the node had offered its orphans, and a leader that merges its own
orphans while the other node, which no grant names, is down. `declare-lost` now accepts that node too. Lifting at once, and reinstating the fence if a later fork
drops below the lift, would cost no availability. It was not built: every rule for a fence's incarnations would need a second form.

## Rollbacks of a sole holder in the simulator

The injector used to spare a node that meets a log grant alone. Without that restriction about 1 seed in 1,000 failed `apply_order`, and the oracle was wrong:
the node had applied frames that no other disk had, lost them, and reused their indexes. The oracle now reverts such frames, so each of their writes
must pass the checks for a lost write. It never reverts a frame that a second node has applied, or that the store has flushed.

That model found four defects. Of 600 seeds with two data nodes and frequent rollbacks, 4 failed by the first.

| Defect | Fix |
|---|---|
| A write that is safe on one node needs no table grant, so no fence reported it after a damaged last record | The failover records the loss, from the fork, for every epoch that it cuts. A cluster of one data node gets the same |
| A store can flush a skipped entry without the frame that aborts it. If that frame is then lost, the other node commits the entry by its proof, and the stores differ. Found by reading, after two seeds had applied one frame in two ways | `commit_index` passes the entry only once the record is on both nodes or under the leader's disk stamp, so its loss is noticed. That delays apply by [about 200 ms](#final-outcomes-on-one-of-two-nodes), only while one node serves alone |
| A `CONFLICT` also says that no earlier attempt took effect. In 1 of 6,000 such seeds, that attempt's abort record was lost, and it committed | Such a conflict was `UNKNOWN`, like the abort itself; both now wait |
| A read missed an aborted write, whose record was then lost. The write committed before a later one that the read had seen (seed 20505605 at `af2674b`) | Whatever depends on an abort record waits for the same stamp |

For the second, a check at startup cannot tell a lost record from a checkpoint that ends before it. Applying an entry only together with its record
would starve apply under a stream of unmet writes.

## Final outcomes on one of two nodes

The record need not have two copies, if its loss cannot go unnoticed: a noticed rollback of the only current log ends the cluster's history, and [needs `recover`](rollbacks.md#recover-after-the-loss-of-the-only-current-log).

| Option | Verdict |
|---|---|
| `UNKNOWN` for a `CONFLICT` too | No client with an ID learns of a failed condition until the other node returns |
| Wait for the leader's own stamp, as reads did | Unsound. It reveals a shorter log, but an image has the earlier stamp too. Found by reading; no seed had shown it |
| Apply nothing above the stamp | Would also end the oracle's reverted frames, but adds the wait to every failover and to `ON visible`. Not built |
| **Wait until a majority of the members has stored that stamp** | Chosen. Each promise returns the leader's stamp from the member's disk. It deletes the code that withheld aborts |

A resend that finds an applied conflict or cancellation above that index gets `UNKNOWN`, and `OUTCOME` says `pending`. With a second copy nothing waits.
In virtual time, 100 conflicts took 142 to 243 ms (median 189) while one node served alone, and 0.7 to 1.4 ms with both. A failover to one node that must abort an
inherited write waits as long before it serves, against at most 100 ms before.
