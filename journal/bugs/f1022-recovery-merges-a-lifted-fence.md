# F1022: `recover` merged writes that had been declared lost, over newer confirmed ones

**Found by** a model-written test with seven data nodes.

**How it showed.** A node was stopped during a fence, which `declare-lost` then lifted. Clients deleted one lost write's key, and reused another's unique value. A later failover fenced the table again, and the majority was lost.
With the stopped node's and the first leader's directories, `recover` merged the lost writes: the delete was undone, and two rows had one unique value.

**Cause.** A fence of an outdated survivor was revived if one of its tables was fenced at the recovery's position, whichever fence had caused that. The fences of the latest state were merged without any check, although that state can lag the log too.

**Fix.** A fence is merged only if the log shows that all its tables have stayed fenced since the epoch in which a survivor last saw it. Only a failover fences a table, so the catalog at the position answers for its own epoch.
The earlier epochs are read up to the first catalog that ends the fence. The same search bounds the possible losses, which had also reported the acknowledged loss again.

| Other option | Why not |
|---|---|
| Look only at each epoch's first catalog | The next epoch begins fenced in this case too |
| Skip a fence whose epoch has a loss record | The state may lag the record, and a lift without a loss has none |

**Cost.** If the log has been trimmed there, the fence is not merged, and its writes get a loss record. An epoch that was fenced throughout is read once.

**Test.** `TestRecoveryDoesNotMergeAFenceWhoseLiftIsInTheLog`, `TestRecoveryMergesAnEarlierFenceOnlyIfTheLogShowsThatItStands`.
