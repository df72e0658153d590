# F31: with two reachable members, `--to-time` included a later write

**Found by** a model-written test of backups.

**Symptom.** One of three nodes was down, and another's clock was 60 s behind. A restore to 1.5 s before a mistake included it.

**Cause.** A frame carries the lower of the two middle clocks, because its time can never be taken back. Of two clocks, that may be the wrong one, and the frame did not say that they differed.

**Fix.** If the upper reading is over 1 s from the frame's time, the frame carries the difference. `--to-time` fails if the two readings put the end at different frames, and names both positions.
Stopping by the upper reading was rejected: with a fast clock instead of a slow one, it would silently omit acknowledged writes.

`prune` has the same dependence, since a backup is dated by its log. An anchor must now precede the cutoff by the clock of its command too.

**Cost.** In such a period the operator must give `--to-position`, also if the lower reading was right. It needs cluster version 4.

**Test.** `TestRestoreToATimeRefusesWhileTwoClocksDisagree` in `tests/recovery`.
