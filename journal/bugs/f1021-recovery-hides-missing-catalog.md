# F1021: `recover` from a cleanly stopped read replica lost catalog changes without its warning

**Found by** a model-written test that stalled a read replica's control connections.

**How it showed.** The new cluster had a write that followed `table alter --minimum-rule`, but not the rule, and the output had no warning.

**Cause.** The catalog sequence came only from the frames that the store had not applied. After a clean stop, a read replica has none.

**Fix.** The fix of [F909](f909-in-place-recovery-restarts-sequence.md) reads the sequence from the last applied frame too. The change itself is on no surviving disk, so the warning is all that a recovery can give.

**Test.** `TestRecoveryWarnsOfACatalogThatOnlyAnAppliedFrameNames`.
