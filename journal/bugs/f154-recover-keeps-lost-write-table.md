# F154: `recover` kept a list of lost writes that no command could delete

**Found by** a model-written test of the operator's tools.

**How it showed.** A router had reported its writes behind a fence, and `recover` merged them all. Their keys and values then stayed in every store and backup of the new cluster, also after the rows were deleted.

**Cause.** The new cluster kept the table of that list, but neither the fence nor a loss record, and only those two end it.

**Fix.** A recovered or restored cluster keeps such a table only beside its loss record. So a backup and a restore also remove one that an earlier release has left. The loss record of a cut history no longer names internal tables.

**Cost.** None. **Test.** `TestRecoveredStateKeepsOnlyTheLostWriteTablesOfLossRecords`.
