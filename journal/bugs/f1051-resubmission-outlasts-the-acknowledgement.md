# F1051: a resubmission continued after its loss was acknowledged

**Found by** the [simulator's oracle](../resubmission-oracle.md), seed 2000000174 of its first version.

**How it showed.** An operator acknowledged a loss while a run was in progress. The run skipped writes for want of their flags and tombstones, with a wrong reason, and could still commit later ones.

**Cause.** Only the start of a page checked the record, in the node's own control state.

**Fix.** The leader rejects a resubmission whose loss is acknowledged, which stops the run.

**Cost.** None. **Test.** `TestResubmissionStopsOnceItsLossIsAcknowledged`.
