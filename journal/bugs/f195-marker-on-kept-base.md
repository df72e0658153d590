# F195: a killed `prune` left its marker on a backup that was then kept

**Found by** a model-written test of the fix of [F106](f106-prune-deletes-base-of-new-increment.md).

**How it showed.** A marked backup stopped being obsolete, through a new increment or a longer `--keep`. No later `prune` removed the marker, so every increment on that chain failed.

**Cause.** Only its owner removed a marker, since no other run can tell a killed owner from a paused one.

**Fix.** One object, `decision-ID`, settles each marker, and can be created only once. The owner creates it before it deletes the backup. A run that keeps the backup creates it with other content, and then removes the marker.
Removing the marker without that was rejected: a paused owner would delete the base of an increment that had succeeded meanwhile.

**Cost.** One more object for each deletion, and one that stays for each cancelled marker. Of two concurrent runs with different `--keep`, the one that keeps less can fail.
A marker stays if its owner was killed after its decision, since the deletion has then begun.

**Test.** `TestPruneCancelsTheMarkerOfAnotherRunInAKeptBackup` in `internal/node` runs the second `prune` and an increment before each file operation of the first.
