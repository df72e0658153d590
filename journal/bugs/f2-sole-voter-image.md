# F2: an image of a sole voter passed the disk check

**Found by** a model-written test of backup and restore.

**How it showed.** The disk of the node that received a restore returned as an image from before the others had joined. The node started alone,
led, and later rejoined with other entries under the same positions. Once it led again, an `ALL CLUSTER` write was gone.

**Cause.** A restored cluster begins with one voter. The empty set of peers was decisive for it, so the image passed without any answer. It then took a run from its wall clock,
which was later than every stamp of its peers, so nothing could refute it afterwards.

## Fix

| Option | Result |
|---|---|
| A majority of all members must answer | Not built: of three data nodes, one other is enough to serve. If that one is absent, the image and two empty members are a majority |
| Draw the first epoch at the first start | Not built: the positions would differ, but the image would still answer alone, and its control log would fork |
| **A sole voter needs the answer of every member** | Chosen. Any of them may have been promoted. The wait names them, and `declare-lost` ends it |

A cluster that grew from one member has images that name nobody to ask. Two more rules cover them:

- The only member on a disk first probes the other nodes in its configuration file, except removed ones, and waits for their answers.
- A sole voter commits every change of membership, so any peer with a later membership refutes its disk. If that disk has ever run, it may have
  logged entries under positions that the cluster has too. The node then sets all of its files aside, and rebuilds.

If the configuration file is as old as the image, the node has the same state as in a cluster that never grew. It serves until a member reaches it. That is a rollback of every
member of its time, which no check can tolerate. Its writes of that interval stay in the set-aside files, of which `status` warns. They get a loss record
only as far as their positions are outside the cluster's history.

**Cost.** The first start after `restore` or `recover` needs every configured member, instead of half of the data nodes. A single node that restarts between a change of its
configuration file, or `node add`, and the new node's first start waits for that node. No format changes.

**Tests.** `TestImageOfRestoredNodeIsRefuted`, `TestRestoredNodeAwaitsEveryMemberUntilItIsDeclaredLost` and `TestImageOfOnlyMemberIsRefutedAfterItHasLed` in `internal/control`;
`TestImageFromBeforeGrowthIsRefuted` in `internal/node`; `TestImageOfRestoredNodeAwaitsTheOtherMembers` in the simulator, where every fifth seed from 60,000,000 on now starts as a restored cluster.

**Still open.** The image whose configuration file is as old. Take these two executions:

1. a1 is a cluster of one member. It stops, and starts again.
2. a1 stops, and its disk and configuration file are copied. It starts, the cluster grows, and every node stops. a1 alone starts from the copies.

Until another node sends it a message, a1 has the same files and the same input in both. It must serve in the first, or no cluster of one member could restart. So it serves in the second.
Its writes get no loss record where the cluster has used the same positions: a record names positions, and would call the cluster's own writes lost.

That is a limit of the fault model, which `TestFaultModelImageOfOnlyMemberLeadsUntilAMemberReachesIt` in `internal/control` asserts. [F157](f157-images-from-before-growth.md) is the same for several nodes.
