# F1151: the old archive hid a write that a recovery had committed

**Found by** a model-written review of the fix of [F915](f915-restore-breaks-consumers.md). It was then shown on real processes.

**How it showed.** A node stored an `ALL CLUSTER` write and crashed. The others aborted the write, and were lost later. `recover` committed it, and `GET` returned it. A consumer that read through the old archive got every other change, and no error.

**Cause.** A segment lists the entries that its own cluster has skipped. The two clusters share their log up to the recovered position, but not the decisions that follow it.

**Fix.** For a former cluster's segment, the feed takes the skipped entries from the node's store. A store keeps those markers for good, and so do a backup and a rebuild.
Recording the undecided writes in the control state would have needed a list without a bound.

**Test.** `TestArchiveDoesNotHideAWriteThatARecoveryHasCommitted` in `internal/frontend/feed`.
