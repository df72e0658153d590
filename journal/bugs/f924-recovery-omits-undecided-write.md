# F924: `recover` committed a cancelled write without naming it

**Found by** a model-written test.

**How it showed.** A leader logged its decision for an `ALL CLUSTER` write and was cut off, or a new leader inherited a write and was cut off. The successor answered `CANCEL` with `cancelled`.
A recovery from the cut-off leader had the row, and its output did not name it.

**Cause.** The recovery took a decision, or the start of a later epoch, for proof of a commit. Either can exist on one disk alone, and a failover that the survivor never saw then discards it.

**Fix.** Only a commit index is proof: that of a frame, or the applied position of any survivor. Every write above it is named, unless it is skipped. That includes the copies of merged and suspended writes.

**Cost.** The list also has the last writes that were acknowledged before a crash, up to the next frame's commit index.

**Tests.** `TestRecoveryNamesAWriteThatALeaderInheritedButNeverCommitted` and `TestRecoveryNamesTheWritesThatItCommitsWithoutADecision` in `internal/node/backup`. The second had required that a write with an
uncommitted decision is omitted, and now requires that it is named.
