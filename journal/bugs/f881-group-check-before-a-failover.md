# F881: the simulator cut off a restarted leader before its failover

Fixed. It was an error of the simulator, which also revealed [F882](f882-fast-clock-prevents-an-election.md).

**Found by** simulator seed 1010186488, as a lack of progress.

**Cause.** `requireGroupFloor` heals the cluster, waits until it has recovered, and cuts off a part of the leader's group. The state still named a leader that had restarted, because F882 delayed the failover for 3 s, and the check took that for recovery.
It cut off that node. The only other node of a log grant had crashed too, so the cluster [waited](../../docs/guide/guarantees.md#assumptions), as it must.

**Fix.** The check first waits until the elected process runs. The seed then passes the whole check.

**Test.** `TestGroupFloorCheckAwaitsTheFailoverOfARestartedLeader`.
