# F547: `recover` did not name an undecided write before a fence

**Found by** a model-written review. Release 0.4.0 has it.

**Symptom.** A write whose commit decision may lie behind a fence was committed, as intended, but was missing from the list of writes that may never have met their floor.

**Cause.** The list looked for the fence in the new cluster's state, which has none.

**Fix.** It uses the old cluster's state.

**Test.** `TestRecoveryNamesAnUndecidedWriteBeforeAFence`.
