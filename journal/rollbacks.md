# A restarted node may have rolled back

## Problem

The [disk check](disk-check.md) refutes an image only after a later stamp has spread, and a damaged last record looks like a torn
one. Two executions on the processes of 0.1.0, each with one disk fault:

- Five of nine data nodes confirm a write. One of them gets an image from just before it, and restarts among the other four. Its report
  completes the coverage, and the write is gone.
- Four nodes miss two removals. They start together with an old image of a fifth, which counted itself in its disk check. Both sides
  then acknowledged `PUT seat IFABSENT`.

The simulator had found the second, and its injector had been narrowed in response.

## Options

| Option | Result |
|---|---|
| Spread a stamp before each confirmation | Not built: a second round trip and sync on every commit |
| Rebuild every node that has crashed | Not built: a power loss leaves no node to rebuild from |
| Do not count the node itself in its check | Ends the second execution. An image within the stamp's delay still passes |
| Make every quorum one larger | Not built: three nodes would tolerate no failure at all |
| **Treat every new process as rolled back, and tolerate one that is** | Chosen. It costs nothing until a node restarts, and then only in a bare majority |

The data log needs little: a report is uncertain until the node holds what the leader had when it first heard the process, and coverage
must hold without any one uncertain report. Raft needed four attempts.

1. **Take the peers' term, and vote for no log behind theirs.** This misses a majority that is still forming. Of five voters, a controller
   holds the acknowledgement of X. X rolls back and asks the other three, which have nothing yet. One of them then acknowledges.
2. **Add crash vectors** (Michael et al., DISC 2017). A peer records the new run before it answers, and each Raft message carries the runs,
   so the late acknowledgement also reports the restart. The library cannot lower a follower's progress, so the controller steps down
   instead, if it has counted an uncommitted entry. That happened in 17 of 600 seeds.
3. **The voting rule deadlocked**, in 1 of 24 seeds of the control tests. A controller had sent entries before its own sync, and crashed.
   Only a learner with a pending promotion had them. The old controller could not vote for its own shorter log, and the learner could not campaign.
4. **Copy the later log before Raft starts**, as Viewstamped Replication does. That removed the deadlock, the voting rule, and a comparison of
   terms in heartbeats. A restart then needs its peers only once, instead of until the next election.

A membership takes effect when it is applied, so a peer can hold a committed change without knowing it. Each answer therefore lists the
voters after every pending entry, and the answers must be decisive in all of them.

## What it costs

A leader's restart takes a median of 96 ms until the next lease, against 95 ms before, and at most 130 against 107 (`TestFailoverTime`,
virtual time, 24 seeds). The commit path gains one comparison per confirmation.

The table gives the members that may stay down when the others restart after a crash. It is computed; `TestAvailabilityAfterPowerLoss`
runs eleven such cases.

| Data nodes + witness | 0.1.0 | Now | What waits, besides a power loss |
|---|---|---|---|
| 9 + 1 | 4 | 4, of which 3 data nodes | Four data nodes fail, and a fifth crashes within a second or has not caught up since its restart |
| 9 | 4 | 3 | Four are down, and a fifth crashes |
| 5 | 2 | 1 | Two are down, and a third crashes |
| 4 + 1 | 2 | 1 | Two are down, and a third crashes |
| 3 + 1 | 1 | The witness | A data node fails, and a second crashes within a second or has not caught up since its restart |
| 3 | 1 | 0 | One is down, and a second crashes |
| 2 + 1 | 1 | 0 | One is down, and a second crashes |

A fence also waits longer: if one of two holders of an `ANY 2` write has restarted, the other must return or be declared lost.

Two mechanisms buy some of it back.

- **The log grant drops a node after a second.** The leader then cannot commit with that node, so a failover need not ask it. Without
  this, the last column would have no "within a second".
- **A clean stop** names one peer that must record the next run. Maintenance with one of three nodes down then needs no override. A plain
  "stopped cleanly" flag is unsound, since most images are taken from stopped nodes.

## What is unavoidable

**The wait.** Let X have crashed, let A be the absent members, and let A and X be able to commit without the rest, R. In one execution
nothing happened before the crash. In another, A and X committed a write while R was cut off, and X then got its earlier disk back. X and R
have the same state in both, so if they continue in the first, they lose the write in the second. The only way out is to forbid A and X to
commit without R beforehand, which the narrowed grant does.

The same narrowing for Raft would demote an absent voter. It was rejected: if one of the remaining two were then destroyed, the two intact
disks could elect nobody, and no override could commit.

**One peer after a clean stop.** If X could start with either of two peers, it could start from one image with each in turn, and neither
would know. So after a clean shutdown of three nodes, only some pairs can start alone.

**A loss without a record.** If one disk alone held an `ASYNC` write and rolls back, every disk equals that of an execution in which the
write was never sent.

**Two rollbacks at once.** Two majorities of an even membership can share just two nodes, and all nodes restart after a power loss.
Tolerating k rollbacks needs k more answers, at the cost of k more members in the table above.

**A removal takes time.** Until a majority has heard of it, they must act as the earlier membership. The interval ends about one round
trip later than it must, because the library applies a change at its commit; `status` mentions the node until then. The simulator restarts
a departing member only after the others have failed to serve without it.

## The simulator

Images are now between 1 ms and 6 s old, 30% of them from a clean stop, and a new fault drops the last frames of a log. Three quarters of
these hit the one node that two majorities share, and some follow removals. An image must still be refutable only while another disk is
damaged too.

With all of the safeguards above removed, 28 of 4,000 seeds fail: 15 after a damaged tail, 12 after an image, and 1 after both. The
checkers are `apply_order` (10), `crash` (6), `durability` (5), `control_state` (4) and `progress` (3). With the safeguards none does, and
180 of them wait for the absent node: 88 end with `declare-lost` and 92 with its return.

Longer runs found two consequences of the change.

- **A leaving leader was elected without end** (3 of 12,000 seeds). Its log alone covered the grants, and it resigned before the others
  had caught up. It now stays until its epoch has started.
- **A weak receipt named a majority**, which the fault suite noticed: a node that had just returned held the write, but was not yet
  eligible. Above the safe index a receipt now lists only nodes that a grant counts.

Seeds 40,001 to 52,000 then passed; 1,074 damaged a tail and 1,134 restored an image. Nine ended in need of `recover`, and were checked up to
their first undecided write.

On real processes, the first execution above passed 12 of 12 times, each time by waiting for the four holders
(`TestRecentImageLosesNoConfirmedWrite`).

## A rollback of a commit decision

One of 10,000 seeds (702220 at `bddad90`) lost an acknowledged write whose entry had survived. Its group was a single node, so the
[decision](inherited-writes.md) had one copy, and a damaged tail took just that frame. The successor aborted the write.

I first took this for the loss without a record, since one frame more would have destroyed the write too. A directed test showed that `AWAIT` then
answers `ABORTED` for a write with a receipt, and that the loss is avoidable: a node that holds the entry and meets the rule alone proves the step. Its report now
replaces the decision, at a failover and in a merge.

That first fix took the rule from the open table grants, and assumed that a rule of two nodes has two copies of the decision. 23 of 240,000 seeds at
`fafe561` were of this kind, all with an even number of data nodes. They and a model-written review showed what it had missed:

- Half of two data nodes is one, so a decision is safe on one node without any table grant, even for `strict`. The entry now carries its own *proof*, a
  node set and a count, which `quorate recover` uses too. On two nodes, the receipt of a suspended write waits until its copy meets the rule.
- A repaired node reports an empty log. The end that it found in its files counts instead.
- The rollback can take the write too, while other nodes still hold it (1041918, 1159461). That looks like a crash before the leader's `fsync`, after which
  the floor is unmet. Both are served if the node stores the write again, so the successor and the merge wait up to a second for an uncertain reporter.

If that node fails again within the second, the write is still aborted. A fence would wait for it without limit, but a log grant has none. Sending such
frames only after the leader's `fsync` would prove the step when the leader is that node, but lets its disk delay every later write. Neither was built.

## A roster that is ahead of the log

In seed 84030 at `7bf8ece`, a controller applied the deletion of one of three members, told a restarting peer of the new roster, and restarted before that
commit was on its disk. Both disk checks then needed the deleted member, since both logs showed the deletion as pending. But both rosters barred it, so
nobody asked it, and nobody named it as awaited. It was running throughout.

| Option | Result |
|---|---|
| Ignore a roster with a pending deletion | Not built: a node that has also missed an addition needs that roster to reach the controller |
| Take the roster as proof that the entry has committed | Not built: it would be a second path into Raft's commit index |
| **Keep the deleted member as a peer until the node has applied that roster** | Chosen. It is in no lease or failover quorum |

The cluster now resumes when that member answers or is declared lost. The harness had also taken this cluster for recovered, because the last published state had a
leader. It now requires the removal to be complete.

## A failed fsync

After a failed fsync, Linux keeps the pages but marks them clean. A process that restarts reads a vote that is on no disk, and its own
fsync succeeds without writing. The control files are now rewritten when they are opened. This is from reading: no test here can make
the kernel fail a sync. The data log uses direct I/O where the file system has it, and drops a segment's clean pages before it reads them.

## A power loss on separate machines

Nine data nodes with 4 cores each and a witness, 2 to 3 ms apart, took 20,000 writes/s under `strict` and `majority`. All ten lost power, and with it their
unsynced writes. After 7 s eight restarted; the leader and one other data node stayed down. In both runs the cluster resumed by itself, without
a fence, and no check failed.

| Seed | Receipts | Lost | From the restart to the election |
|---|---|---|---|
| 951959470 | 1,248,686 | 0 | 1.1 s |
| 4241024638 | 1,233,433 | 0 | 1.0 s |

## An image that follows a wipe

In seed 236213 at `23ab9a7`, a write's only holder was wiped, joined empty, and returned as a recent image with a damaged tail. `LOSSES` named the write, but the
oracle also required `declare-lost`. A node that misses its mount, joins empty and returns with a torn tail presents the same files and messages, and its fence must
lift by itself. So the oracle was wrong. The reviews below are model-written.

| Replacement | Result |
|---|---|
| Excuse every image of an incarnation whose disk vanished | Rejected in review. It also excused the writes of other incarnations, a declared node, and an image after a refuted one, where a cluster can comply |
| **Excuse only the writes that vanished with that incarnation's disk** | Chosen. A repair of that incarnation's files, a later stamp or `declare-lost` ends it. At `23ab9a7` seed 236213 then passes, and 326847, 430732 and 922295 still fail |

The rejected version would have hidden a fault (seed 301589 of an earlier tree). An old image overwrote the only holder, was refuted, and joined. A recent image then
lifted the fence with no loss record. A join now reports the old image, whether the disk check or only the fence's stamp refutes it. The price: if the wrong snapshot was
mounted and the true disk follows, its writes are merged, but only after `declare-lost`.

A second review found the exemption too wide in two places where a cluster can comply. It trusted the stamp that the join had recorded, so it would have excused a join
that records none. And it outlasted a `declare-lost` during the merge. It now uses the stamps on the peers' disks, and ends with any `declare-lost` under the fence.

The injector restores an image in two ways: as a rollback, or as the loss of a disk if a second rollback is not tolerated just then. The exemption covered only the
first, so seed 8103256 at `d31b929` failed on the same execution, which the cluster cannot see differently. It now covers both, under the same conditions. A review found my first
version too wide, because it also ran for a true disk after a failed mount.

The price above also contradicted the simulated operator, who never gave up an intact disk: 17 of 480,000 seeds at `d3c102d` kept their fence (3060090). A failed mount, an
old image and the true disk present the same files and messages as two images, so only one of the two demands can stand. I kept the one that reports a loss. The operator now
acts if a refuted image has run in the disk's absence and the fence has recorded it.

## Evidence that is wiped before the join

The refuted node alone knew of its old image until it joined. If it was wiped first, a recent image lifted the fence without a loss record (seed 1076547 of an
earlier tree). Directed tests showed a second form, which the oracle excuses: with no join at all, the recent image passed its check as the same incarnation.

| Option | Result |
|---|---|
| Join before the repair | Not built: it needs a controller, and only renames the interval |
| The members raise the node's stamp, so that every later image is refuted | Not built: after a wrong snapshot, the true disk would lose its vote. On several nodes, that needs `quorate recover` |
| **Each member stores what the image's query proves, and tells the node's later processes** | Chosen. The same incarnation keeps its vote, and its fence lifts with a loss record. A new one accounts for nothing |

I had thought that such a query looks like a delayed one. That holds only if it carries the last stamp of a run. In that case the refuted process repeats it with its
verdict, and repairs its files once one member has synced the evidence. Twelve directed cases failed before and pass now. My first version also took a process that
was replaced after announcing its run for an old image, which kept a fence for the operator in 1 of 400 seeds.

Three executions remain without a record. In each, the members that lift the fence have the state of an execution in which no disk lost anything.

- No query of the old image arrives, or only one that an earlier process may have sent. The image might as well not have run.
- Every member that has the evidence is unreachable during the later process's check. They might have crashed without it, and a minority must not block a lift.
- The node was only wiped. That equals a failed mount, after which its fence must lift without a loss. Recording one there is possible, but a loss commits
  undecided writes, so a single harmless fault would then break P2.

## Other exceptions

These items of [the guarantees](../docs/guide/guarantees.md#limits-of-the-fault-model) had no argument of their own.

| Item | Why it stays |
|---|---|
| A read reflects a write that is later lost | [Below](#a-read-of-a-write-that-is-later-lost) |
| `UNKNOWN` without a majority | The leader has the same state whether its frame or the confirmations were dropped. In the second case the others can elect a successor that commits the write |
| `in_doubt` | The missing writes are only on unreachable disks. The alternative is to refuse the read, which a client can do on seeing the mark |

## A lift that races new evidence

In that seed `declare-lost` committed during a merge. Restarting the merge closed most of the interval, but not the time after the lift had been proposed: the
operator got `OK`, and no loss record. A successor that joined with a longer log in that time was ignored too.

| Option | Result |
|---|---|
| Add a loss record when the lift is applied | Not built: the merge takes undecided writes only under a loss, so it must run again |
| A revision number in the fence | Not built: a member with a snapshot of 0.2.0 and one that replays its log would count differently |
| **The lift names the declarations and predecessors that it rests on** | Chosen. It is ignored if they have changed, so the leader can safely merge again |

## A wait that has ended

A member's report of awaited nodes ended only by expiry, 250 ms after it had arrived. In seeds 1087258, 1221811 and 3154336 a healed cluster therefore still named a node,
and `declare-lost` would have barred it. The sender now withdraws its report at once, a new run voids those of earlier ones, and an overtaken report is ignored.

## The exceptions, reread

| Item | Argument |
|---|---|
| A loss with all copies, or without a trace | [Above](#what-is-unavoidable). The three executions with a wiped or unheard image are cases of it: without that image, the same recent one leaves no trace either |
| A loss record after a torn write | [Torn appends](torn-appends.md#a-damaged-last-record) |
| A commit below the floor after a loss | [Inherited writes](inherited-writes.md#what-remains-and-why) |
| Stopped or disagreeing clocks | [Clocks](clocks.md#what-a-deposed-leader-can-still-acknowledge), [cluster time](cluster-time.md#the-time) |
| Forgotten IDs, IDs behind a fence | [Request age](request-age.md#decisions), [identity](request-identity.md#what-no-implementation-can-do) |
| An attempt after its refused resend | [Delayed attempts](delayed-attempts.md#no-implementation-can-exclude-the-last-row) |

Three items first rested on a choice. A forgotten `CONFLICT` on two data nodes is [now removed](inherited-writes.md#final-outcomes-on-one-of-two-nodes), and the
other two follow. An implementation that never answers keeps every promise, so each argument names the service that it takes as given.

### A read of a write that is later lost

Given: `ASYNC` is met by the leader's fsync alone, and a leader that holds its lease serves default reads. 0.1.0 documents and does both.

Let the replicas answer the lease but store nothing, as with stalled disks or a saturated link. A client writes under `ASYNC`, gets its receipt, and reads the key. Strict
serializability leaves one successful reply, the new value. Now take two continuations: the replicas recover, or the leader is destroyed. Until the reply the leader's state is
the same in both, and in the second the write is lost, as P5 allows. So the read either shows a write that can be lost, or fails for as long as the replicas store nothing. That
time has no bound, and it is the very condition for which a scope degrades to `ASYNC`. The same holds for any rule weaker than a majority, and for a failed condition, which is a read.
`TestAsyncWriteIsReadableWhileItHasOneCopy` is that execution.

| Option | Verdict |
|---|---|
| Wait for a majority, and refuse at a timeout | Removes the exception, and on a healthy cluster costs under one round of replication. But a degraded table could be written and not read, so no compare-and-set loop would run. It withdraws the given service |
| Wait for a bounded time, then answer | The execution above outlasts any bound. The exception stays, and only becomes rarer |
| Mark such a read | The value is still shown. `AWAIT` on its version already tells the reader, and can wait too |

`OUTCOME` and `CANCEL` need no exception of their own. Their `committed` names the rule met so far, so P1 and P5 apply as to a receipt. Their `aborted`, `cancelled` and `conflict` rest on
records that no failover drops.

### `recover` after the loss of the only current log

Given: one of two data nodes serves with the witness while the other is down (directed case 14 of 0.1.0).

In that time it answers `CONFLICT` and `CANCEL`, which are final, and delivers changes to feeds and archives. Only its disk has those entries. Once it is gone:

1. The survivors cannot tell a destroyed disk from a cut-off node that still has it. P5 allows a loss only for the first, so they must wait for an operator.
2. They cannot know which IDs had a final outcome. If they continued as the same cluster, a delayed attempt could take effect after its `CONFLICT`, and a consumer of the feed would
   resume with changes that the history lacks. A loss record repairs neither: it speaks of writes with a receipt.

So the operator's answer must begin a new cluster, which old positions, routers and pinned clients do not take for the old one. That is `recover`. The only alternative is to withhold those
replies and the feed until the second node returns, without a bound.

Stopping the survivors adds nothing that an online command could avoid, because no part of their processes' state may continue:

3. A connection's reads never go back in time. One that has read a lost write must therefore close before the new cluster answers it, and a survivor does not know which
   have. It must close unread, and the requests that gateways hold must be dropped, or an attempt could follow its forgotten `CONFLICT`.
4. A survivor must stop voting and renewing leases before its log is read. Otherwise the absent node can return, form the old cluster's majority with it, and lead beside the new one.
5. Snapshots, cursors and pinned clients name the old cluster, and must be refused by item 2.

A process that closes every connection, drops every request and leaves its cluster has restarted, as far as any client or peer can observe. An online command could
still answer `AFTER` and `AT` reads while it copies the store. No promise covers those: each may fail, and no default read or write is possible in that time.

**One case was removable.** The argument needs a disk that is gone, but a failed mount of that disk also needed `recover`. The empty process joined as a new incarnation within 0.1 s, which
barred the only one from which a leader could be elected.

| Option | Result |
|---|---|
| Let the returned disk account for its predecessor in a log grant, as in a fence | Not built: it adds a second way to cover a failover |
| **Ignore a join after which no leader could be elected** | Chosen. Such a join has no use, so nothing is lost by waiting. The true disk then passes its check as after any crash |

`TestSoleHolderLeadsAgainAfterAFailedMount` failed before. A damaged or older disk still needs `recover`: it cannot prove that it has every final outcome, so items 1 and 2 apply.

## A rollback, and a wipe under the same fence

In seed 20005402 at `af2674b`, two nodes acknowledged a write. One lost its commit decision in a rollback and caught up, and the other then lost its disk. The fence
counted as covered, since nobody else could report, and the merge dropped the surviving orphan for lack of a decision. No loss was recorded.

| Option | Result |
|---|---|
| Assume that no disk is lost while a fence stands | Rejected: it narrows an assumption |
| Await `declare-lost` | Not built: a crash beside a wipe would need an operator |
| **Merge such a write, and record a loss** | Chosen. It applies only if an undecided write exists, and a restarted reporter meets its rule together with the lost disks |

At first only the merging leader knew that it owed this record. In seed 31504776 at `9fcfe96` it merged such a write and failed, the orphan log was then destroyed, and its successor lifted the
fence without a loss: a write had committed below its floor, unreported. The fence now stores the rule (`AbandonedRules`) before the write is merged. Guessing from the merged entries instead would
miss a lost disk that returns in between.
