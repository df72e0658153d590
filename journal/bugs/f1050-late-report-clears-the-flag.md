# F1050: a late second report made a lost write impossible to resubmit

**Found by** a model-written review of the flags of unused IDs.

**How it shows.** A mirror reports a write during the fence, which [flags its ID](f21-resubmit-after-final-outcome.md). A leader that was only cut off returns after the IDs are forgotten, and reports the same write, now with its values. `--resubmit` skipped it.

**Cause.** Each report computed the flag anew, and overwrote the row.

**Fix.** A report keeps a flag that the row has. Every attempt clears it first, so it is still true.

**Cost.** One read for each reported ID. **Test.** `TestLateSecondReportKeepsTheFlagOfAnUnusedID` (`internal/engine/txn`).
