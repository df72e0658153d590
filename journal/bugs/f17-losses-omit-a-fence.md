# F17: `recover` and `restore` omitted a write that `LOSSES` did not cover

**Found by** model-written tests of backups.

**Symptom.** A write was acknowledged behind a fence and merged later. It was missing, without a loss record, after a `recover` whose witness knew that the fence had lifted,
and after a restore to a time within that failover.

**Cause.** Both took the fences from a control state that was ahead of the log that they kept. And a log that ended exactly at a fork counted as holding its whole epoch.

**Fix.** The log decides.

- A log that ends at a fork gets a record for the rest of its epoch, unless a known fence accounts for it.
- `recover` takes the fences of every survivor, if the log's last catalog entry still lists their tables. It merges the orphans that it finds, but always records a loss beyond them,
  since a node deletes its orphans after the lift.
- The log names fenced tables, not epochs, and a table can have two fences. So while it shows one as fenced, each earlier epoch without a known fence gets a record beyond its fork and its merged writes,
  back to the backup or to the last epoch that began without a fence. `restore` had assumed the last failover, which is wrong after two.

**Cost.** More records that say "lost, if there were any". None covers a surviving write of the history.

**Tests.** `TestRecoveryReportsAFenceThatLiftedAfterTheSurvivingLog`, `TestRecoveryReportsASecondFenceOfOneTable` and `TestRestoreAtAForkReportsTheRestOfItsEpoch` in `internal/node/backup`.
