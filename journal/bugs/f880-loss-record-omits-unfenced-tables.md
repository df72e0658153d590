# F880: after the rollback of a node that served alone, the loss record named only the fenced tables

Fixed. It was a bug of the product.

**Found by** simulator seed 1010168906.

**How it shows.** One of two data nodes has a table grant for `t3`, and then a log grant of its own, so its writes to other tables need no table grant. It rolls back to a recent image, and loses acknowledged writes to `t1`, `t3` and `t12`.
That loss is [a limit of the fault model](../../docs/guide/guarantees.md#a-recent-disk-image-looks-like-a-crash), but it needs a record. The record had the right epoch and index, and `AWAIT` said `LOST`. But it named only `t3`.

**Cause.** For such a log grant, `addFailoverChecks` creates a loss check of every table, but leaves an epoch with a fence to the lift. The lift named only the tables of the fence's grants.

| Option | Result |
|---|---|
| With two data nodes, a lift that suspects a rollback names every table | Chosen. Only the leader's command changes, so every release applies it alike. If no node served alone, the record also names tables that have lost nothing |
| Record the log grant in the fence | Not built: it is exact, but changes the control state |
| Fence every table | Not built: each crash of that node would stop them all, and nodes of different releases would compute different fences |

**Limit.** The lift counts the data nodes of its own time. If a third is added while the fence stands, it names only the fenced tables. That was [F903](f903-loss-record-depends-on-the-membership.md). This fix also caused [F901](f901-resubmission-undoes-a-delete.md), whose fix has replaced it with the second option.

**Test.** `TestLossRecordNamesUnfencedTablesAfterARollbackOfTheOnlyCurrentLog`, for the record of the lift and for that of a loss check.
