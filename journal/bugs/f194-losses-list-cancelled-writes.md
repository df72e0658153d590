# F194: a restore's `LOSSES` listed writes that were cancelled before the backup

**Found by** a model-written test of the fix of [F130](f130-loss-record-spans-committed-writes.md).

**How it showed.** A write was aborted between two that were still suspended in the backup. The restored cluster listed all three as lost.

**Cause.** The manifest had only the first and last suspended index, and the restored store marks suspended and aborted entries alike.

**Fix.** The node adds the runs of suspended indexes to the manifest, and a restore looks only within them.

**Cost.** An optional field of the manifest, `run_lengths`, which 0.3.0 ignores. Backups that 0.3.0 took or served still list the aborted writes.

**Test.** `TestLossesOfARestoreOmitTheCommittedWritesBetweenSuspendedOnes` in `internal/node` now cancels writes in between.
