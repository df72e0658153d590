# F116: `recover` ignored a set-aside segment with a damaged header

**Found by** a model-written test of the fix for [F8](f8-recover-ignores-set-aside-files.md).

**Symptom.** `recover` exited with 0 and omitted the segment's writes, without naming the files. With a damaged record instead, it refused; an operator who then moved the directory away
got 0 of 400 rows, although the log was intact up to the fifth write from its end.

**Cause.** Such a segment has no readable run, and the disk stamp counted only for a set-aside store. F8 also assumed that no set-aside log continues the store.
But a repair sets aside the committed frames before a gap, and expects them from peers.

**Fix.** The stamp counts for a set-aside log too. A set-aside run that continues the survivor's store and log is used. What lies beyond its damage is then omitted with a warning
that names the directory, since a refusal would make the operator give up the intact part too.

**Cost.** `recover` reads that run twice more.

**Tests.** `TestRecoveryUsesOrNamesADamagedSetAsideLog` in `internal/node/backup`.
