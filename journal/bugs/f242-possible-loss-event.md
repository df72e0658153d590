# F242: the event of a possible loss said that writes "are lost"

**Found by** a model-written history check, on real processes.

**How it showed.** After a power loss with one empty disk, `status` warned that writes may be lost, and its events said that acknowledged ones are.

**Cause.** The event and the log line ignored the record's `possible` flag.

**Fix.** Both state it. A record that a later report confirms gets a second event.

**Cost.** None.

**Test.** `TestPossibleLossIsWordedAsSuchUntilItIsConfirmed` in `internal/node/history`.
