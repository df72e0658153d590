# Where the feed and the archive end

**Problem.** Both served whatever a node had applied. With an even number of data nodes, exactly half of them commit under a second log grant, so an applied entry need not be on a majority.
With two, it is on one disk, whose last 100 ms can roll back unnoticed. The feed then [published a write that was lost](bugs/f908-feed-publishes-a-lost-write.md), and the archive [kept one](bugs/f1020-archive-keeps-a-lost-write.md).

**Which index.**

| Index | While half of the data nodes serve | Used by |
|---|---|---|
| Applied | Advances, and a failover can lose its end | Neither |
| Traced: a rollback below it is noticed, and stops the cluster until `recover` | Advances, about 200 ms late | The archive |
| Redundant: outlasts one rollback | Stops with two data nodes, and advances with four | Neither |
| Majority | Stops | The feed |

The feed promises a change only "once a majority has it", and an event cannot be taken back after a `recover` from the other half. So it stops. A named consumer did so already, because its cursor is a majority write.
The archive is most useful exactly while one disk holds the only log, so it must not stop. It only has to stay in the cluster's history.

**How a node learns it.**

| Option | Result |
|---|---|
| Hold the commit index back | The stores would stop, and with them the half's service |
| A field in each frame and commit notice | No round trip, but a new format of the log, which read replicas must also pass on |
| Stop while the control state has a second log grant | A replica can apply the grant's first entries before it applies the grant |
| Ask the leader, in every cluster | A round trip for each page, and a node that is cut off would serve nothing |
| **Ask the leader if the number of data nodes is even** | Chosen. The reply to `KindPosition` has both indexes in its unused value, which release 0.5.0 ignores |

The majority index counts only from the epoch's first entry, as Raft's commit index does. A node accepts it only once its history has that epoch, since its own applied entries may be ones that the failover has discarded.

**Cost,** only with an even number of data nodes. A page waits for one round trip to the leader, which concurrent pages share, and a blocked consumer for one more poll of 10 ms.
While half of the data nodes are missing, consumers get `REFUSED` after 4.5 s. A node that is cut off, or follows a leader that has never had a majority, serves only up to the last majority that it has heard of.

**What the node must know.** It takes the number of data nodes from its own control state. A voter of the half has that, since the half's grant needs its vote.
A read replica could miss a change from an odd to an even number if its control connections stall while its log continues. If half of the data nodes then failed too, it would serve their writes until `access_timeout`. We did not reproduce that.
