# F137: a long handover started no backoff

**Found by** a model-written test of the first fix of [F59](f59-saturated-leader.md), which caused it. No release has it.

**How it showed.** On equal, nearly full links, a leader that had handed over for being slow was a candidate again within 14 s.

**Cause.** The reason for a handover is kept until the end of the probe, and the wait for the successor's backlog outlasted it.

**Fix.** With [F136](f136-needless-handover.md), an automatic handover again takes at most 300 ms.

**Test.** `TestBurstOnEqualLinksStopsNoRequest` shows that the long handover does not start.

**A remainder.** A later test on equal links with a full inbound link once saw a node lead again 38 s into its backoff. A handover of 300 ms also outlasts the probe if it begins late in the decision, and then neither the leader's nor the successor's backoff starts.
With a drain of 600 ms from the start of the decision, the control plane's test cluster had five handovers in a minute instead of one. A probe that has found a faster node now lasts 1 s longer. Whether this caused the observed case is not known: three runs on real processes did not repeat it.
`TestHandoverThatOutlastsTheDecisionStartsTheBackoff` shows it for the successor's backoff.
