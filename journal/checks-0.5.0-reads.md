# Model-written check of reads, the overlay, index rebuilds and the gateway's queues

The check read four changes, and aimed at them in the simulator and on real processes. It found no wrong answer and no loss in the product.
It found one false failure of the oracle, [F705](bugs/f705-build-failure-of-an-unapplied-write.md), and two gaps in the oracle.

## A frame confirms the epoch on receipt

[The change](reads-by-frames.md) counts `Confirm.Received` instead of `Confirm.Durable`. Both fields are in one message, which only the follower of that epoch sends.

| Question | Answer, from the code |
|---|---|
| Can a report follow a seal? | No. The engine ends the follower when it sees the new epoch, and reports its seal only afterwards. Release 0.4.0 has the same code, and sets `Received` in the same way |
| Can a report precede the frame that it counts for? | No. Each frame has a new index, and a replica that installs a checkpoint of a later epoch ends its follower before it reports |
| Do relays or stripes matter? | No. They forward frames, and never a confirmation |
| Do read replicas, witnesses or new incarnations count? | None of them is a receiver. A witness counts as a member that has not reported, which only delays the proof |
| Does the choice of a query's recipients matter? | No. The answers must still be those of a majority |

Only a unit test covered the proof. `TestFramesOfADeposedLeaderConfirmNoEpoch` now freezes the largest minority together with its clocks, in five topologies, and sends reads and conditions between that minority's frames.
`TestSealedNodeReportsNoFrameOfADeposedLeader` lets those frames reach sealed nodes, a restarted one, and one whose disk has rolled back to before its seal. All eight cases fail if both conditions of the proof are removed.
None fails if only the condition on half of the members is removed, so that one still rests on the unit test.

A change of the membership during such a split was only reasoned about, and no mixed cluster with 0.4.0 was run.

## The overlay

Reading found no defect. A suspended write always has its links retained before its release, because its outcome has a higher index. No code writes through `absentRecord`.
The sequencer resolves a read's table again whenever its catalog has changed, and rejects a table of the same name with another ID.

Random seeds seldom reach the limits of these structures, so a temporary build had small ones: 4 links in a chunk, almost no buckets, 3 evictions in a pass, and 6 scanned and 8 unsorted keys of an index.
It also started a gateway's backlog at one call, with a window of 64 bytes. A sample of 100 of its seeds had 2,081 backlogs, 587 spills and 59 suspensions.

## Unique values during a rebuild

The oracle had two gaps, which are closed.

- It checked that the predecessors have every value in use, but not that the leader obeys them. A write that took another row's value only failed the build, and that failure had a cause. Each store is now checked for such a write.
- It stopped checking a replaced index on every store at once. A store now has the exact check until it reaches the epoch of the replacement.

`TestRandomWritesKeepARebuiltIndexUnique` has two possible losses in a row, with random writes around a stalled build, and often a further failover during a merge. It passed 200 seeds, and fails on each of three if the leader ignores the predecessors.
In 5 of 40 seeds the build fails, as it must when the merge leaves two rows with one value. That is the fourth case of [the design](unique-index-rebuild.md), and it remains possible.

The scenario has one rollback and one absent disk among three data nodes, which exceeds the tolerated number. Its first version also had two effects that the oracle does not model there, so its writes now avoid them:
a `CONFLICT` that rests on an omitted write of a majority, and an acknowledged `ASYNC` write that the merge drops because it depends on such a write. In the trace that was read, the loss record named that write.

A torn log of a sole holder sets `Fence.HasPendingLoss` without a `PendingLoss`, and so without a rebuild. By the code, that needs a clean stop, whose stamp rules out the loss of a committed write.
Two attempts at a directed scenario did not reach that state. `quorate recover` was only read.

## The gateway's queues

Reading found no path that reorders a session. Each new stream empties the backlog before it starts another, and the bulk queues wait until it is empty.

On real processes, 1,000 connections pipelined `PUT`, `GET` and `ADD` through a router, some with values of 200 kB, while the leader of three data nodes was killed, paused or frozen nine times.
All 594,207 commands succeeded. Each `GET` showed exactly its connection's earlier writes, and each counter equalled its number of receipts. That run had one user, so the users' turns rest on `TestRandomOperationsKeepEachSessionsOrder` and the simulator.

## Seeds

| Build | Seeds | With the stricter oracle | Failed | Ended in need of `recover` |
|---|---|---|---|---|
| Unchanged | 7,500 from 930,000,000 | 4,800 | 1, which is F705 | 28 |
| Small limits | 7,200 from 931,000,000 | 3,300 | 0 | 33 |
