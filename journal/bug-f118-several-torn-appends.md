# F118: two damaged last records lost a write without a loss record

**Found by** a model-written test of the fix for [F6](bug-f6-simultaneous-images.md).

**How it showed.** Both holders of an `ANY 2` write crashed, and that record was damaged on each. The fence lifted, the row was absent, and `LOSSES` was empty.

**Cause.** F6 raised the number of tolerated rollbacks in the coverage, but the test for torn appends still added one node at a time.

**Fix.** A grant that up to that many torn nodes can meet is fenced, and its lift leaves a "may be lost" record, unless every gateway has reported no later receipt.
The grant is not abandoned, as it is for one torn node: any power loss can tear several appends, and would then commit writes that met no step. If the damaged records held only a decision, the logs
that have the write still meet its rule, and they replace the decision.

**What remains.** My first version also recorded a possible loss after a power loss that tore every log, which `TestPowerLossThatTearsEveryLogRecordsNoLoss` forbids. The disks are the same whether or not two of those records were
confirmed, so one of the two demands must yield. If more logs are torn than may roll back at once, one of them is distrusted, as before. A write whose last record is damaged on all of its holders during such a power loss is reported only if its gateway survives.

**Cost.** A power loss that tears only two or three appends under an open weak rule leaves a record to acknowledge. It needs cluster version 4.

**Test.** `TestDamagedLastRecordsOfAllHolders`.

**Still open.** The power loss above. The expected failure is `TestKnownBugF118…` in the simulator.
