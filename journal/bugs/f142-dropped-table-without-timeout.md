# F142: a fence gave up a dropped table's writes by another table's timeout

**Found by** a model-written test of the fix of F131, which had caused it. No release had it.

**How it showed.** A fence of two dropped tables expired, although only one had `declare_lost_after`.

**Cause.** The longest timeout of the dropped tables applied, and a missing one counted as 0.

**Fix.** A fence that lists only dropped tables expires only if each had the setting. It costs nothing.

**Test.** `TestFenceOfDroppedTablesExpiresOnlyIfEachHadATimeout` (`internal/metadata`).
