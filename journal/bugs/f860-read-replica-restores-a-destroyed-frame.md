# F860: the oracle took a read replica's copy for the return of a destroyed frame

Fixed. It was an error of the simulator, and not of the product.

**Found by** simulator seed 1010022082, as a violation of the order of apply.

**Cause.** One of two data nodes led alone, applied a frame, sent it to a read replica, and was then rolled back to an image without it. That is [a limit of the fault model](../../docs/guide/guarantees.md#a-recent-disk-image-looks-like-a-crash),
so the oracle reverted the frame. The read replica restarted with it, and the oracle counted it as applied again, as it does if the holder returns with a later image. The next epoch then reused its index.
The read replica noticed that its history had diverged, and set its files aside, as it must.

**Fix.** The oracle reverts such a frame again when the history drops it, unless a node of a log grant has applied it. The holder has then diverged, like a node that applies the frame after the rollback, and its final state is still compared with the cluster's.

A first fix let only a node of a log grant return a frame. Six of the next 20,000 seeds failed with it, 1010058271, 1010064116, 1010065051, 1010070063, 1010075502 and 1010076220: while the history still contains the frame, a node that keeps it has not diverged.

**Test.** `TestSeedsInWhichANodeRestartsWithADestroyedFrame` and `TestOracleKeepsAReturnedFrameWhoseApplierHasLeftTheLogGrants`.
Since [F1130](f1130-read-replica-publishes-a-lost-write.md), the first seed's read replica no longer gets the frame. `TestReadReplicaThatRestartsWithADestroyedFrameDiverges` has that execution with one data node.

## Review

A model that did not write the fix read the trace of seed 1010022082 and the oracle.

**The product kept its guarantees.** The image of `a1` was at most 22 ms old, so its rollback looks like a crash. The destroyed frame, at index 50, held only the `CONFLICT` of one request ID. No client got that reply, because it waits for the witness, so no loss record was due.
`r2`, which had applied the frame, answered no read from the rollback until it had set its files aside. `r1` had only stored it, and truncated its log.

**The oracle excuses no other frame.** It reverts again only a frame that a rollback of its sole holder has destroyed, and only once the history lacks it. That frame's acknowledged writes still go through `checkLostWrite`.

**One gap is closed.** The fix asked who is in a log grant when the history drops the frame. So it would have excused the loss of a returned frame whose appliers had all been removed meanwhile, which the earlier oracle rejected.
The oracle now also remembers that an applier was in a log grant when it applied the frame. No seed is known to reach that case.
