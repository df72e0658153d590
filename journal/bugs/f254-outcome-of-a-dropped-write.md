# F254: `OUTCOME` answered `aborted` for an acknowledged write that a possible loss names

**Found by** a model-written test of the fix for [F227](f227-dropped-write-below-the-fork.md), on real processes.

**How it showed.** After that bug's two disk faults, `AWAIT` answered `LOST` and `LOSSES` named the write, but `OUTCOME` answered `aborted`. The write had an `ALL CLUSTER` receipt.

**Cause.** F227 made `AWAIT` consult the loss records. `OUTCOME` still did so only across a restore. A resend that was not admitted had the same mistake: it got `ABORTED` without any such check.

**Fix.** Both use `isKnownAborted` (`internal/engine/txn/identity.go`). `OUTCOME` answers `not_found`, as for a lost write above the fork, and the resend gets its plain refusal.

**Cost.** A write that did time out, but lies within such a record, also gets `not_found`.

**Test.** `TestPendingLossNamesADroppedWriteBelowTheFork` now checks `OUTCOME`. `TestResendOfADroppedWriteThatALossNamesIsRefused` checks the reply to the resend. Both are in the simulator.
