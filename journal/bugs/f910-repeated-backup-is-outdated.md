# F910: a repeated backup lacked writes that were acknowledged before it

**Found by** a model-written test.

**How it showed.** A backup was interrupted, a row was written, and the command was repeated. It reported success without that row, and did not say that it had resumed.

**Cause.** The node continued any open snapshot whose parts the location held.

**Fix.** A repeated command continues a snapshot only if the node has applied no later write, and its control state is the same. Otherwise it starts again. `--resume` asks for the earlier position, and the output then names its time.

| Option | Against |
|---|---|
| Fail if there is a snapshot to resume | A job that retries would fail for 15 minutes |
| Finish the old snapshot, and add an increment | The node reads every row again for an increment, so it saves no time. The old parts would hold rows that were deleted before the command |
| Add the log since the snapshot | The log need not reach back that far, and it has deleted rows too |

**Cost.** Under writes, a repetition without `--resume` copies everything again.

**Tests.** `TestRepeatedBackupHasEveryAcknowledgedChange` in `internal/node`. `TestBackupResumesWithoutItsChecksums` resumed after a write, and now asks for that.
