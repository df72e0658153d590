# F11: a fence lifted without a loss record, and deleted the list of the lost writes

**Found by** a model-written test of the known bugs, on real processes.

**How it showed.** The only holder of five `ASYNC` writes returned as a recent image. Under the fence, `losses --writes` listed them. After the lift they were missing, and `LOSSES` was empty.

**Cause.** The lift compared only disks. [The argument](../rollbacks.md#what-is-unavoidable) that such a loss leaves no trace predates the gateways' reports.

**Fix** (`internal/engine/merge/lift.go`). Before the lift, the leader reads the highest index that a gateway has reported or failed to retain. If that is above the merged log, the fence ends in a loss record with its list.
No grant is abandoned, so no undecided write commits.

Waiting for every gateway is impossible, because nothing tells an ended router from a paused one. So the fence waits a second, and then leaves a *loss check* (`internal/metadata/losscheck.go`). It keeps the list's table and
the tombstones for 10 minutes, and becomes a loss record if a late report calls for one. A failover adds a check too where it trusts restarted nodes without a fence: the one current log of two data nodes.

A replica may hold a write whose decision only the restarted node had stored. A gateway's receipt then replaces the decision. Since [F176](f176-dependent-orphan-dropped.md), the write is merged without one too.

**What remains.** A write of the rolled-back node's own clients, of which no replica has a copy, leaves no trace: see [F91](f91-every-holder-fails.md#the-only-holder-is-also-the-gateway).

**Cost.** A few reads of the store for each fence, and up to a second more if a recorded gateway has ended. The check needs cluster version 4; the comparison before the lift does not.

**Tests.** `TestGatewayReveals…` (`internal/verify/sim/cases_untraced_rollback_test.go`). On real processes the bug showed in each of three variants before, and in none of 24 trials after.

## A gateway that has ended, or reports late

The check used to end after 10 minutes, since an ended router would keep tombstones for ever. That took silence for proof that nothing was lost.

| Option | Result |
|---|---|
| Keep awaiting the gateway, without tombstones | Not built: the table would hold users' values where no operator sees or can delete them, and an ended gateway would stay silent |
| **Turn the check into a `possible` loss record** | Chosen. A late report completes its list and ends `possible`, and `losses --acknowledge` ends the tombstones |

The shared entry of the routers beyond the leader's limit never reports, and now counts like an ended router.

**Cost.** A record to acknowledge, 10 minutes after a crash of the nodes that met a weak rule, if a router or another node has ended too that acknowledged such writes in the 10 s before. With the timeout cut to 3 s, a SIGKILL of all nodes under direct `ASYNC` load gave one.
A crash of the leader alone, rolling restarts and stops of the whole cluster gave none. [F190](f190-clean-shutdown-leaves-a-record.md) has the clean shutdown that did.
Each new leader waits the 10 minutes again, which delays the record; the check stays meanwhile.

**Test.** `TestGatewayThatNeverReportsLeavesAPossibleLoss`.

**Do checks accumulate?** From reading: only those that await a data node, without a table or tombstones, at most one for each epoch, like the history. That node's return or removal ends them all.
