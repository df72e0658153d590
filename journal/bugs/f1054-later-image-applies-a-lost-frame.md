# F1054: a node with a rejected image applied a frame that an earlier rollback had lost

**Found by** simulator seed 2000002811.

**How it showed.** One of two data nodes served alone, and rolled back to a recent image, which lost frame 65. Seconds later it got a second image, from just before that rollback. The disk check rejected it, and the node rejoined as a new incarnation.
Before the next election it applied frame 65 from that log, although the history that it knew had left it. It was not caught up, so it served no read from that store.

**Cause.** A log was compared with the history only once a leader was elected, but applied up to its own commit index at any time. Two first directed tests missed it. The image needs a later frame that carries the lost one's commit index.

| Option | Verdict |
|---|---|
| Excuse the apply in the oracle | Rejected: the node knows that the frame is lost |
| Stop with `ErrDiverged` at once | Rejected on paper: the node would give up its vote in the middle of a failover |
| **Apply nothing while the known history ends below the commit index** | Chosen. The node still sets its files aside at the election |

The oracle had an error too. It accepted that `ErrDiverged` only from a node outside the log grants, but a new incarnation is in them at once, without having confirmed anything.
It now also accepts it from a later incarnation of the node on which that frame was destroyed. The check of the apply order is unchanged.

**Cost.** None.

**Test.** `TestRejectedImageAppliesNoFrameOutsideTheHistory`.
