# F1054: a node with a rejected image applies a frame that an earlier rollback has lost

Open. It is not known whether the product or the oracle should change.

**Found by** simulator seed 2000002811.

**How it shows.** One of two data nodes serves alone, and rolls back to a recent image, which loses frame 65. Seconds later it gets a second image, from just before that rollback. The disk check rejects it, and the node rejoins as a new incarnation.
Before the next election it applies frame 65 from that log, although the history has left it. The oracle's `apply_order` fails.

**What is known.** The node is not caught up, and counts toward no rule. In a run with that one check disabled, it stopped at the next election and rejoined as a third incarnation. No other check failed, but the run ended in need of `recover`, and so skipped some.
The oracle allows such a frame on a node outside the log grants, but judges that by the member and not by its incarnation.

**Attempts.** Two directed tests with both images did not reproduce it: there the node removed the frames without applying them. I did not find the difference, and did not change the oracle.

**Test.** `TestKnownBugF1054RejectedImageAppliesAFrameOutsideTheHistory` runs the seed.
