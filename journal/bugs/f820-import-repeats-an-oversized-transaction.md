# F820: `import --if-absent` repeated an oversized transaction forever

**Fixed** before any release. It came with the fix of [F701](f701-killed-import-overwrites-later-row.md). **Found by** a model-written review of that fix, and reproduced with 300 rows of 500 indexed array elements each.

**Cause.** The import took every conflict except `duplicate` for a failed condition, and so read the keys and sent the transaction again. That included `invalid_result`, for index changes beyond the limit of a transaction.
With `--if-absent` the attempts have no bound, because each failed condition removes a row. So the import never reached the bisection, and logged conflicts until it was stopped.

**Fix.** Only `exists`, `absent` and `version` are failed conditions.

**Test.** `TestConflictOfAnIndexIsBisectedWithoutARepetition`, which fails without the fix.
