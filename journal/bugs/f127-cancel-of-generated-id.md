# F127: `--resubmit` committed a write after the `CANCEL` of its generated ID

**Found by** a model-written test of the fix of [F21](f21-resubmit-after-final-outcome.md).

**How it showed.** An operator took a generated ID from the list and cancelled it. Once that was forgotten, the write was resubmitted.

**Cause.** A wrong guess: that nobody can use an ID that a gateway has generated. So its resubmission had no `SINCE`, and the leader never read its flag.

**Fix.** From cluster version 4 on, every resubmission has `SINCE`.

**Cost.** A loss from before `upgrade finalize` has no flags, so after it, its writes are resubmitted only while their IDs are remembered.

**Test.** `TestOverlappingRunsOverSeveralLossesRestoreEveryWriteThatWasNotCancelled` (`internal/node/lostwrites`) cancels generated IDs too.
