# F903: a loss record omitted a table if a third data node was added during the fence

**Found by** a model-written test on real processes. It was the stated limit of [F880's fix](f880-loss-record-omits-unfenced-tables.md).

**How it showed.** `LOSSES` named only the fenced table, and `--resubmit` skipped a listed write as "not in the loss record".

**Cause.** The lift inferred from the number of data nodes at its own time whether one had served alone.

**Fix.** The failover, which has the log grants, records the tables in the fence. [F901](f901-resubmission-undoes-a-delete.md) has the options and the cost. It needs cluster version 6 at the failover.

**Test.** `TestLossRecordNamesUnfencedTablesAfterAThirdNodeWasAdded`.
