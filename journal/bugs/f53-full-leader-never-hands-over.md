# F53: a leader that was elected with a full disk never handed over

**Found by** a model-written stress test, on small file systems.

**How it showed.** All disks fell below the reserve, and the leader handed over to a node that was full too. After the operator had freed the other disks, every write was still refused.

**Cause.** To prevent a cycle of handovers between full nodes, a leader handed over only if it had had space at some time in its epoch.

**Fix.** The condition is now the purpose: a live replica has space, most data nodes have, and a majority confirms. That also removes the first, useless handover.
The old condition had a second gap. It needed a majority without the leader, so of two running nodes out of three, the full one kept leading. A leader that is only below its reserve still confirms, and now counts.

**Cost.** None known.

**Tests.** `TestLeaderThatWasElectedWithAFullDiskHandsOverOnceOthersHaveSpace` and `TestLeaderBelowItsReserveHandsOverWithinABareMajority` (simulator).
