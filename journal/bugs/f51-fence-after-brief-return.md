# F51: a fence stood for good after its node had reported and failed again

**Found by** a model-written test of the core, on real processes.

**How it showed.** `status` said that the fence awaited no node and that the leader was merging. Nothing was merged, `declare-lost` did nothing, and `declare_lost_after` had no effect.

**Cause.** A report counted for the whole epoch, so its node was not awaited. But a merge began only with a responsive holder of the longest log.

**Fix.** If every holder of the next orphan is silent and answers no heartbeat, the fence treats them as if they had not reported. It then awaits them, expires, or is resolved from the others.
Dropping every silent node's report was rejected: a node that returns briefly and has nothing that the others lack must still count.
Each fence now has its own job, so that one which waits for a holder keeps its progress and blocks no other.

**Cost.** None measured. The refusals of a fenced table are rebuilt whenever the awaited nodes change.

**Tests.** `TestFenceAwaitsAHolderThatFailsAfterItsReport` and `TestFenceExpiresAlthoughAFailedHolderHasReported` (`internal/verify/sim/cases_holder_test.go`).
`TestShorterLogDoesNotReplaceTheLongest` had asserted the wait for no node. Eight of 6,000 random seeds reached a failed holder.
