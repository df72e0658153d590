# F372: one slow read stopped every client of its gateway

**Found by** a model-written study of the worst seconds of 90 s runs, with a watchdog and an execution trace.

**Cause.** A read could inherit Pebble's cache eviction after a compaction, for up to 1.4 s. Replies acknowledged batches cumulatively, so that read closed its gateway's windows.

**Fix and tests.** [The design](../slow-requests.md) has both fixes, the options and the measurements. The tests are `TestReadThatOverlapsCompactionEvictsNoFile` and
`internal/verify/sim/cases_slow_read_test.go`.

**A fault of the oracle** appeared in a random run of this change. A gateway on the leader's machine had mirrored the receipt of an `AWAIT`, which has no operations. The oracle took that mirror for a holder
of the awaited write, and required its operations in the list after the writer's own gateway had been wiped. `listRetainers` now counts a mirror for a write only if the receipt of a write was mirrored.
The failing seed passed with that change alone, with the same trace.
