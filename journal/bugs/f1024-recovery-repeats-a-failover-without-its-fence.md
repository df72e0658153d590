# F1024: with the witness's directory, `recover` aborted acknowledged writes below its position

**Found by** a model-written test with two groups and a witness.

**How it showed.** The leading group was cut off, and a2 crashed. The fence lifted without a loss. From the disks of a2 and the witness, `recover` left out acknowledged writes up to the printed position, outside every loss record,
and dropped the 30 to 60 later ones that a2 held. From a2's disk alone it kept them all.

**Cause.** The witness's history cut a2's log at the fork. The recovery then repeated the failover's decision from a state that no longer had its fence, so it aborted what the failover had suspended and the merge had committed.

**Fix.** No fence lifts before a successor has closed the epoch's grants, so open grants show that the state still has the failover's inputs. Once they are closed:

- An undecided write with a weak rule or a proof takes effect, unless an orphan aborts it. The output names it.
- The table grants in the state of a survivor that never learned of the failover stand for the fence, and its tail is merged. That state may lack grants, so the loss record from the fork stays. `LOSSES` omits the merged writes.

Aborting such writes under a possible loss was the other option. It would have lost acknowledged writes that a survivor holds.

**Cost.** If no fence had arisen, the recovery commits writes that the failover aborted, as it does without the witness's directory.

**Test.** `TestRecoveryKeepsTheWritesOfAFenceThatNoStateHas`. The states of `TestRecoveryAbortsUndecidedWriteOnlyAfterAKnownFailover` now have the open grant that a real state has after a failover.
