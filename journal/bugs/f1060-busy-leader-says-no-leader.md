# F1060: a busy leader refuses with `reason=no_leader`

**Found by** a model-written load of the most expensive writes, on real processes.

**How it showed.** A request that had waited 2 s for a worker or for memory was refused with `reason=no_leader`. The refusal was true, but the reason tells a client to try another node, where it should back off.

**Cause.** `stream.refuseExpired` had one error, which was written for a leader that does not serve yet.

**Fix.** Only a leader that serves opens a batch. So the requests of an opened batch get `reason=overload`, unless the leader reports a write outage.

**Test.** `TestRequestThatWaitsForAWorkerIsRefusedAsOverload` in `internal/engine`.
