# F6: two simultaneous images lost majority writes

**Found by** a model-written test of the documented exceptions.

**How it showed.** Four of nine data nodes were down. Two others returned from images of one instant while the three intact holders and the witness were cut off. The six elected a
leader, every `MAJORITY CLUSTER` write since the images was gone, and `LOSSES` stayed empty when the holders returned.

**Cause.** The disk check and the failover each distrusted one restarted node. Images of one instant cannot refute each other, and one storage snapshot of a group produces three.
A returning holder set its files aside, and told the cluster nothing.

## Fix

Both now tolerate *k* rollbacks: a minority of the data nodes, at least 1 and at most 3.

- A grant is covered only if it holds without any *k* uncertain reports. Every member replays that decision, so *k* is 1 below cluster version 4.
- An answer in the disk check says whether its sender has finished its own. The answers must be decisive without any *k* − 1 that have not, that are empty, or whose
  sender has restarted since. A peer that has finished has recovered what it forgot, so restarts beside running nodes cost nothing more.
- The short proof after a clean stop counts only such peers, since the recorder may be an image too.
- A node that finds committed entries outside the history notes their epochs in the file `divergence` before it moves anything. It proposes `RecordDivergence` until
  that commits, also after a restart or a later `upgrade finalize`.

| Option | Result |
|---|---|
| A setting for *k* | Not built: the default must be safe |
| Distrust one whole group instead of any three nodes | Not built: after a power loss it waits for the same nodes, and it tolerates less |
| Let one `declare-lost` end the wait of every disk check, as it did with *k* = 1 | Rejected: giving up one destroyed node would fork the control log beside three intact ones. Each waiver now counts for its own node, and the command says if that was not enough |
| Carry the proof of a lost commit in the join | Not built: a cluster that is not finalized would drop it for good |

The changed timing of a start exposed a race in `TestElectionAvoidsAGroupThatCannotMeetItsFloor`. A leader that was shutting down counted as available for its group's floor until its own
report had arrived. A leader that resigns without a successor now counts only once it has reported.

## Cost

Members that may stay down when all others restart after a power loss (computed; `TestAvailabilityAfterPowerLoss` runs such cases):

| Data nodes + witness | 0.3.0 | Now |
|---|---|---|
| 9 + 1 | 4, of which 3 data nodes | 2, of which 1 data node |
| 9 | 3 | 1 |
| 5 + 1 | 2, of which 1 data node | The witness |
| 5 | 1 | 0 |
| Up to 4 | | Unchanged |

With one of three groups down, two more nodes can restart at once, but not a whole second group. The commit path is unchanged.

**Tests.** `TestMajorityWriteSurvivesSimultaneousImages`, `TestFailoverDoesNotRestOnThreeRestartedNodes`, `TestCleanStopsDoNotVouchForEachOther` and `TestLossOfAGroupNeedsNoOperator` in the simulator,
which also has the random fault `simultaneous_images`; `TestDivergedNodeKeepsItsFilesAndRejoins` for the loss record.
