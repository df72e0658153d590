# F40: a new cluster confirmed another cluster's position

**Found by** a model-written test of the known limits.

**Symptom.** `AWAIT` of one freshly formed cluster's position got a receipt from another, and the position passed its `IFVERSION`.

**Cause.** Every `init` began at epoch 1.

**Fix for new clusters.** `init` draws the first epoch as a restore does ([positions after a restore](../restored-positions.md)), unless a node of 0.3.0 takes part.
That exposed a second fault, which restored clusters already had: `SINCE 0:0` counted as a position of another cluster. Epoch 0 no longer does.

**Cost.** Positions have about 12 digits before the colon. An epoch takes 6 bytes instead of 1 in each row's version and each frame; the effect on speed was not measured.

**Tests.** `TestNewClustersShareNoPosition` in `internal/node`.

## Copies

A cluster that starts from copied data directories still shared its next epochs with the original, and so did two clusters that a release before 0.4.0 had formed. A copy cannot tell that it is one.

**First attempt.** Every copy begins with a restart, so a prototype let a restarted leader skip up to 100,000 epochs. That separated the epochs of a one-node copy and its original, in 2 of 2 runs. It was not kept:

- A failover that the controller begins needs the same skip. That was not built, so larger clusters stayed unprotected.
- A skip as large as a restore's would make a lagging node answer `LOST` for its own cluster's positions. With a small one, two copies still collide once in 100,000, and a higher foreign epoch gives `ERR`, not `LOST`.
- Epochs would no longer count elections. `TestFailoverTime` failed. The fault suite's election limits, the simulator's scenarios and the history checker's test of a receipt's leader also rely on consecutive epochs.

**Options,** compared by argument:

| Option | Against |
|---|---|
| A node compares its configured addresses with the replicated ones | It misses a copy on another network under the same names, and any copy of one node |
| Every election advances the epoch by a random amount | No epoch counts elections any more, for operators or tests. A command that bars the leader also begins an epoch, and cannot draw a number |
| The proposer of `BeginEpoch` skips if it has restarted | There are three such paths, and a copy that is made during a failover needs no `BeginEpoch` at all |
| **The controller replaces the epoch before it elects a leader, unless its process has heard a leader** | One more control command and seal after a restart of all nodes. Chosen |

**Why that suffices.** Every process of a copy has started after the copy was made, and an epoch belongs to one process. So no process of the copy hears a leader before the copy's first election, whose controller therefore skips.
It must not count a skip that it finds in the Raft log, which the original has too. The first election after `init` or `restore` also skips, which covers a copy of a restored directory that has never run.

**The first attempt's objections.**

- The skip is one rule in the controller, whoever began the epoch. Failovers and handovers of a running cluster still add 1.
- It is a multiple of 1,000, so the last three digits still count elections (`api.CountElections`). The history checker follows a skip in the same way. Scripted simulations name epochs by number and disable the skip; all random seeds have it.
- It is up to 10¹⁰ epochs, so two restarts from one epoch collide once in 10⁷. That exceeds the distance by which a position was judged [foreign](../restored-positions.md), and three users of that distance had to change:

| User | Wrong result after a skip | Change |
|---|---|---|
| An earlier position that is not in the history | The cluster's own lost write was "from before a restore", so `losses --resubmit` refused it | The state lists the skips. The distance is measured from the first, and every skipped epoch is foreign |
| A later position, on a replica that has missed the skip | `CHANGES` told a consumer that its cursor was not in the history | The replica asks the leader first. The leader's own answers already follow a majority's confirmation of its epoch |
| A gap in the history, as the sign of a restore by 0.2.0 | A later restore reported aborted writes as lost | Only gaps before cluster version 4 count |

**A wrong first version** kept only the sum of the skips, to bound the state, and took every epoch within it for the cluster's own. A `SINCE` of a copy was then accepted, and so was that of another restore in about 0.5% of the pairs, by the ranges.
`TestCopiesOfOneClusterShareNoLaterPosition` failed in one of three repetitions. The list grows by one entry for each restart that elects a leader, as the history does.

**What remains.** Positions that two clusters have already shared stay ambiguous, and the skip needs cluster version 5. `AWAIT` answers `LOST` for the other cluster's position, or `ERR` if that is less than 10⁷ epochs ahead, which happens once in 1,000 times.
A clone of the running processes' memory is not covered.

**Tests.** `TestCopiedClusterConfirmsNoPositionOfTheOriginal` in `internal/node`, the tests of `epochskip_test.go` in `internal/control` and `internal/metadata`, and `TestLaggingNodeDoesNotRejectACursorAfterASkip` in `internal/frontend/feed`.
