# F9: a new leader gave up writes that a running replica held

**Found by** a model-written test of the core, on real processes.

**How it showed.** After `declare-lost` of the old leader, a switchover interrupted the merge from a replica with a slow disk. A second later the fence lifted at the fork,
and 40 MB of acknowledged `ASYNC` writes were reported as lost.

**Cause.** No grant names that replica, so the fence did not await it. Reports lived only in the leader's memory, and a new leader waited one second for them.
A node reports only once its disk has stored the new epoch.

**Fix.** Before a loss, the fence also awaits (`internal/engine/merge/holders.go`):

- each data node that answers heartbeats and has not reported, since an answer needs no disk;
- each node that has offered entries which no reporter holds. The fence records those offers, so they outlive the holder's process and the leader.

`declare-lost` of such a node bars its incarnation, which ends the wait. An expired fence does not wait for a failed node.

| Option | Verdict |
|---|---|
| A longer grace | Any disk can be slower |
| Only the recorded offers | Misses a node whose first report is the late one |
| Only the heartbeats | Misses a holder that restarts during the change of leader |

**Cost.** One control command for each offer, from cluster version 4 on. A running node whose disk is stalled or full now delays a loss, until it reports, stops or is declared lost.
[F117](f117-fence-awaits-hung-disk.md) limits that wait.

**Tests.** `TestLossAwaitsARunningNodeWhoseDiskDelaysItsReport` and `TestOfferedOrphanOutlivesItsHolderAndTheLeader` (`internal/verify/sim/cases_holder_test.go`). The oracle now rejects any loss
that passes over such a node.
