# F137: a long handover started no backoff

**Found by** a model-written test of the first fix of [F59](bug-f59-saturated-leader.md), which caused it. No release has it.

**How it showed.** On equal, nearly full links, a leader that had handed over for being slow was a candidate again within 14 s.

**Cause.** The reason for a handover is kept until the end of the probe, and the wait for the successor's backlog outlasted it.

**Fix.** With [F136](bug-f136-needless-handover.md), an automatic handover again takes at most 300 ms.

**Test.** `TestBurstOnEqualLinksStopsNoRequest` shows that the long handover does not start. The backoff has no new test.
