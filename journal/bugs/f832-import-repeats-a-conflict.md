# F832: `import --if-absent` had no bound on its attempts

Fixed. The bug was never released. **Found by** reading the fix of [F701](f701-killed-import-overwrites-later-row.md), and reproduced only against a model of the cluster.

After a conflict the import read the transaction's keys, but no longer omitted the row that the conflict named. A key that existed at each commit and at no read repeated the transaction forever. Each conflict again removes its row.

**Test.** `TestIfAbsentOmitsTheRowThatAConflictNames`.
