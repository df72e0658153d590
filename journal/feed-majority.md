# Where the feed and the archive end

**Problem.** Both served whatever a node had applied. With an even number of data nodes, exactly half of them commit under a second log grant, so an applied entry need not be on a majority.
With two, it is on one disk, whose last 100 ms can roll back unnoticed. The feed then [published a write that was lost](bugs/f908-feed-publishes-a-lost-write.md), and the archive [kept one](bugs/f1020-archive-keeps-a-lost-write.md).

**Which index.**

| Index | While half of the data nodes serve | Used by |
|---|---|---|
| Applied | Advances, and a failover can lose its end | Neither |
| Traced: a rollback below it is noticed, and stops the cluster until `recover` | Advances: about 200 ms late with two data nodes, and at once with more | Both, and read replicas |
| Redundant: outlasts one rollback | Stops with two data nodes, and advances with four | Neither |
| Majority | Stops | Neither |

The archive is most useful exactly while one disk holds the only log, so it must not stop. It only has to stay in the cluster's history.
The feed first ended at the majority index, because an event cannot be taken back after a `recover` from the other half. That was a wrong choice: no promise holds across `recover`, and [the feed stopped](bugs/f1131-feed-stops-on-half-of-the-data-nodes.md) in a fault that the cluster tolerates.

**How a node learns it.**

| Option | Result |
|---|---|
| Hold the commit index at the traced index | Tried. It is one line, and would also cover backups. But in the simulator a failover to one node took 93 ms longer, and the stores would stop whenever the witness's disk does |
| A field in each frame and commit notice | No round trip, but a new format of the log, which read replicas must also pass on |
| Stop while the control state has a second log grant | A replica can apply the grant's first entries before it applies the grant |
| Ask the leader, in every cluster | A round trip for each page, and a node that is cut off would serve nothing |
| **Ask the leader if there are two data nodes** | Chosen. The reply to `KindPosition` has the index in its unused value, which release 0.5.0 ignores |

A node accepts the index only once its history has it in the leader's epoch, since its own applied entries may be ones that the failover has discarded.

**Cost,** only with two data nodes. A page waits for one round trip to the leader, which concurrent pages share, and a blocked consumer for one more poll of 10 ms. Without `BLOCK`, that answer also serves as an empty page's check of the leader.
A node that is cut off serves only up to the last traced index that it has heard of.

**What the node must know.** It takes the number of data nodes from its own control state. The node that serves alone has that, since it holds the grant.
A read replica [can miss the change](bugs/f1130-read-replica-publishes-a-lost-write.md), so the leader sends it no frame above the traced index.
