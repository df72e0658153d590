# F1060: a busy leader refuses with `reason=no_leader`

**Open.** Found by a model-written load of the most expensive writes, on real processes.

**How it shows.** A request that has waited 2 s for a worker or for memory is refused with `reason=no_leader`. The refusal is true, but the reason tells a client to try another node, where it should back off.

**Cause.** `stream.refuseExpired` has one error, which was written for a leader that does not serve yet.

**Not tried.** A refusal for overload counts differently in the detection of a stalled leader, so the change belongs with that of [F59](f59-saturated-leader.md).

**Test.** `TestKnownBugF1060RequestThatWaitsForAWorkerGetsNoLeader` in `internal/engine`.
