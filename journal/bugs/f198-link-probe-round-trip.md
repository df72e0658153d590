# F198: no link probe could pass between distant groups

**Found by** a model-written test of the second fix of [F59](f59-saturated-leader.md). No release has the probe.

**How it showed.** At a round trip of 180 ms or more, a leader with a saturated link stayed. At 160 ms it handed over.

**Cause.** The transfer's timeout was at most 167 ms, and its duration included the round trip.

**Fix.** None for the symptom. Subtracting the round trip was not built, because the probe is removed for [F192](f192-link-probe-needless-handover.md). The leader then stayed at any distance, which was F59. [Its fix](../stalled-leader.md) times no transfer.

**Test.** `TestLeaderOnASaturatedLinkIsReplacedBetweenDistantGroups` in the simulator.
