# F163: after an outage, the expiry paused for as long again

**Found by** simulator seed 83000099. The fix of [F57](f57-internal-writes-on-slow-links.md) caused it, so no release has it.

**How it showed.** No majority confirmed the log for 4.5 s. Expired rows then stayed readable for as long after the cluster had healed.

**Cause.** The pause after a batch equals its delay, which stands for its time on the links. A batch that waits through an outage has that outage as its delay.

**Fix.** The pause is at most 500 ms, five times the delay that a batch is sized for. The reports of lost writes use the same code.

**Cost.** Rows that each take a link longer than that can use over half of it.

**Test.** `TestExpiryResumesSoonAfterItsBatchHasWaitedThroughAnOutage` (simulator).
