# F40: a new cluster confirmed another cluster's position

**Found by** a model-written test of the known limits.

**Symptom.** `AWAIT` of one freshly formed cluster's position got a receipt from another, and the position passed its `IFVERSION`.

**Cause.** Every `init` began at epoch 1.

**Fix.** `init` draws the first epoch as a restore does ([positions after a restore](../restored-positions.md)), unless a node of 0.3.0 takes part.
That exposed a second fault, which restored clusters already had: `SINCE 0:0` counted as a position of another cluster. Epoch 0 no longer does.

**Cost.** Positions have about 12 digits before the colon. An epoch takes 6 bytes instead of 1 in each row's version and each frame; the effect on speed was not measured.
Clusters that an earlier release formed keep their small epochs, and a copied data directory still shares its positions.

**Tests.** `TestNewClustersShareNoPosition` in `internal/node`.

**Still open.** Those two cases. A copy cannot tell that it is one, and positions that were handed out cannot change. The expected failure is `TestKnownBugF40…` in `internal/node`.

**What was tried.** Every copy begins with a restart, so a prototype let a restarted leader skip up to 100,000 epochs. That separated the epochs of a one-node copy and its original, in 2 of 2 runs. It was not kept:

- A failover that the controller begins needs the same skip. That was not built, so larger clusters stayed unprotected.
- A skip as large as a restore's would make a lagging node answer `LOST` for its own cluster's positions. With a small one, two copies still collide once in 100,000, and a higher foreign epoch gives `ERR`, not `LOST`.
- Epochs would no longer count elections. `TestFailoverTime` failed. The fault suite's election limits, the simulator's scenarios and the history checker's test of a receipt's leader also rely on consecutive epochs.
