# F1091: a repeated recovery in place lacked the last epoch of its log

**Found by** a model-written test for [F1022](f1022-recovery-merges-a-lifted-fence.md), on constructed directories.

**How it showed.** The holder's control records lacked the election of its log's last epoch. After an interruption, the repeated command built a history without that epoch, and loss records for the wrong one.

**Cause.** The history was completed from the log only while that had no frames of the recovery.

**Fix.** It is then completed up to the interrupted recovery's position.

**Test.** `TestRecoveryDoesNotMergeAFenceWhoseLiftIsInTheLog`, which interrupts each step.
