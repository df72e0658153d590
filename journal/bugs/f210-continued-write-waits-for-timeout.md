# F210: a committed write waited 2 s for its receipt beside another scope's writes

**Found by** `TestClusterConvergesAfterRandomFaults` with `-scenario-seeds 20`: nine nodes, mixed scopes, seed 7, before any fault.

**How it showed.** While the monitor had degraded `group_strict`, some of its writes took 2.1 s, although every replica had them within 0.2 s. Their receipts were right.

**Cause.** A write of a revocable scope can meet its first step while its decision meets only the second. The request then continues as an await of the decision.
The tracker kept those awaits in one list, which the first wait queue of a pass handed to all queues. A later queue examined its await in the same pass, after `markMet` had run.
The await became due without being committed, and such an await is parked with no index to wake it, so only the scope's timeout did.

**Fix.** Each wait queue takes its own continued awaits, after it has answered the others. So the next pass, which follows at once, marks them first.
Handing them over at the end of the pass was not chosen: a queue that looks empty may have been deleted by then.

**Cost.** None.

**Test.** `TestContinuedWriteIsAnsweredAtOnceBesideAnEarlierWaitQueue` (`internal/engine/commit`).
