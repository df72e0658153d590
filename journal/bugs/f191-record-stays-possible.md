# F191: a record stayed `possible` after its list had an acknowledged write

**Found by** a model-written test of the fix for [F11](f11-silent-rollback.md), on real processes.

**How it showed.** A router that had been paused for over 10 minutes reported a lost write. `OUTCOME` said `lost`, but the record still said that no acknowledged write was known to be missing.

**Cause.** Nothing read the reports once the loss check had become a record.

**Fix.** Once a second, the leader reads the list of each `possible` record that may still grow. A reported index above the record ends `possible`.

**What remained.** A record that an operator had already acknowledged did not warn again. That is [F906](f906-acknowledged-possible-loss-stays-silent.md).

**Test.** `TestGatewayThatNeverReportsLeavesAPossibleLoss`.
