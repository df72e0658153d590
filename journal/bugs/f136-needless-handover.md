# F136: a burst on equal links started a handover that stopped all requests

**Found by** a model-written test of the first fix of [F59](f59-saturated-leader.md), which caused it. No release has it.

**How it showed.** After 4 s of `ASYNC` writes at five times the links' rate, every read and write was refused for 16 to 19 s.

**Cause.** The probe found the idle links faster, and lagging replicas had become candidates. The last stage then waited for the successor's backlog without a bound.

**Fix.** That automatic handover is undone. Only an operator's `switchover` names a lagging node, and both its estimated transfer time and the stage are bounded by 10 s.
A bound of a second on the automatic one was not built: it would still hand over between equal links, and rarely fire on a saturated one.

**Cost.** Until [its later fix](../stalled-leader.md), F59 was open again for the automatic handover. A later probe of the bandwidth was undone too ([F192](f192-link-probe-needless-handover.md)).

**Test.** `TestBurstOnEqualLinksStopsNoRequest` (simulator).
