# F394: a lagging node passes on a restarted leader's `LOST` for a live snapshot

**Found by** a model-written check of recorded histories, at 877f6f12: 3 reads through a node, and more through routers, in one of 54 runs. It is open.

**How it shows.** A node had lost its control connections, and had missed a failover. It got reads of a snapshot that the new leader had taken. That leader restarted and led again, and the reads got `LOST`.
Moments later the same node served that snapshot.

**Cause,** from reading the code. The node had not applied the snapshot's entry, so it forwarded the reads to a leader that no longer had the snapshot.

**Why [F393](f393-held-snapshot-lost.md)'s refusal does not cover it.** The node does not hold the snapshot yet. If it refused every read of a position above its applied index,
a snapshot of another cluster would never be `LOST`. It must first know that its history contains the position. No fix was tried.
