# F32: a live snapshot was `LOST`

**Found by** model-written tests of the core, of the clients and of recorded histories, in three ways.

| How it showed | Cause | Fix |
|---|---|---|
| `RENEW` under a leader that had restarted, which failed a long export | The leader renewed only what its own store held | The connected node adds the end of its own lease to the request, and a leader of a later epoch accepts that. A router repeats a `LOST` renewal through the node that serves its reads |
| One fast clock while a member was down | Leases ended by the upper bound of the cluster's time | The leader ends them by the lower, like rows |
| A table that was fenced in the snapshot | The node left every error to the leader, which lacked the snapshot | It answers itself, unless it lacks the snapshot or needs a waiting write's outcome |

Logging every renewal would be simpler, but would report success for snapshots that have ended.

**Cost.** A replica knows only the upper bound, so with a fast clock it leaves such reads to the leader.

**Tests.** `TestSnapshotOutlivesARestartOfTheNextLeader` in `tests/outdated`, and `TestSnapshotEndsByTheLowerBoundOfTheTime` in `internal/engine/txn`.
