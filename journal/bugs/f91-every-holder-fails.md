# F91: a write is lost if every holder loses it, and not always reported

**Found by** a model-written test of the documented exceptions. A second, model-written reading tried to refute each argument against release 0.4.0. **The loss of a majority write is now reported; the rest stands.**

| Claim | Verdict | Test |
|---|---|---|
| A write that no disk holds is lost | Stands. A gateway keeps weak writes for the list, but only in memory, and cannot commit them again without breaking the order of the writes that followed | `TestFaultModelWeakWriteIsReadBeforeItIsLost` |
| The list lacks the writes of the lost leader's own clients | **Refuted later, and fixed as [F297](f297-incomplete-list.md).** The argument was that `ASYNC` waits for no other process, which had been false since F19 | `TestLostWriteOfTheLeadersOwnClientIsListed` |
| A rollback of the only holder is silent | Refuted for a write whose gateway or replica survives (F10, F11). It stood if the gateway was the holder itself, until F297 gave that gateway a mirror | `TestRollbackOfTheOnlyHolderAndGatewayLeavesALossRecord` |
| A `MAJORITY CLUSTER` write is lost on three nodes if one holder is wiped and the other returns as a recent image | Stands: no copy remains. These are two faulty disks, where three data nodes tolerate one | `TestImageAndWipeLeaveALossRecord` |
| That loss must be silent | **Refuted, and fixed** | The same |

## The silent loss of a majority write

**Cause.** The failover knew that one node had a new disk, that another had restarted, and that the two met the log grant. `Grant.IsCoveredBy` trusted the restarted node, because no further report could come, and said nothing.
The same held after `declare-lost` without a leader.

| Option | Result |
|---|---|
| Wait for the lost disk or `declare-lost` | Not built: it keeps the write only after a failed mount, and every disk that dies in a power loss would stop all tables |
| Compare the last position that each surviving gateway has seen with the fork | Not built: it misses the holders' own clients |
| Add the record in `SetLeader` | Not built: a later fork can be lower, and a fence of that epoch can merge writes above it |
| **Keep it pending until the new leader closes the earlier grants** | Chosen (`internal/metadata/pendingloss.go`). No request is served before that. The tables of a fence get their record at its lift, above the last merged write |

Only the last epoch that has served counts, and a lost disk only if it counted in that epoch (`Member.RetiredEpoch`). Otherwise each crash of a leader during a long rebuild would add a record, since an epoch's first grant names every node.
A node that returns with committed writes outside the history still adds a record that is not `possible`.

**Cost.** A `possible` record for every table when a disk is lost and enough other nodes restart before the leader has dropped it from the log grant: one with three data nodes, two with five. That includes a disk that dies in a power loss. It needs cluster version 4.

My first version also left one after a clean shutdown and the fault of one disk, which two tests of `internal/node` found: that disk was the peer which proves the others' clean stops. A reporter whose disk shows a clean stop
is now suspected only after `declare-lost`.

**Tests.** `internal/verify/sim/cases_pending_loss_test.go`. On real processes the image and the wipe now give a record with the index before the write. Under `ASYNC` and majority load, six rolling restarts, three stops of the whole cluster, the replacement of the leader's disk and a crash of the leader gave none.

**What remains.** On three data nodes without a witness, with a3 down throughout:

1. a2 stops cleanly, and then a1. The disk of a1 is replaced, and all three start.
2. a2 stops cleanly, and its disk is copied. It starts again, which only a1 records, and the two confirm a write. The disk of a1 is replaced, a2 gets the copy, and all three start.

The disks are the same. The first is a plain replacement and leaves no record, so the second leaves none (`TestFaultModelImageOfACleanStopAndWipeLeaveNoRecord`). A witness would have recorded that start, and refutes the copy.

The write itself is lost in every case. The record first omitted a write below the fork ([F227](f227-dropped-write-below-the-fork.md)), one that preceded a merged write ([F228](f228-lost-write-before-a-merged-one.md)), and one whose merged copy was lost ([F238](f238-lost-copies-of-a-merge.md)).

## The only holder is also the gateway

Let a1 lead with an `ASYNC` grant, and let nothing that it sends from time *t* on reach a peer.

1. a1 crashes at *t*, and restarts.
2. At *t* its disk is copied. It then logs a write of its own client, acknowledges it, crashes, and restarts from the copy.

Every disk, every running process and every message between them is the same in both. So a record in the second is one in the first: after every crash of a leader that has served weak writes to its own clients. To tell them apart, a second machine must know of each write before its receipt, which is what a router provides.
The same two executions, with the disk destroyed, show that the list cannot have that write.

Since cluster version 5 a second machine does know: see [F297](f297-incomplete-list.md).
