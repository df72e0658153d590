# F240: a handover for store pressure ignored the backoff

**Found by** a model's reading of the placement code, and reproduced in the control plane's test cluster.

**How it showed.** If the store of whichever node led was throttled, leadership moved on as soon as the engine reported that, which takes it 10 s. A node that has handed over should be no candidate for 10 minutes.

**Cause.** Only a member knows its own backoff, and shows it by not reporting in a placement probe. A handover for store pressure used no probe.

**Fix.** Store pressure starts a probe, and only the nodes that report in it are candidates.

**Cost.** That handover begins 2 s later, or up to 12 s just after another probe.

**Test.** `TestHandoverForStorePressureFollowsTheBackoff`.
