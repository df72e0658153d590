# F122: `user create` accepted `TABLE=none` beside a right on `*`

**Found by** a model-written test of the [fix of F96](f96-outranked-right.md). A user with `*=write` and `salaries=none` wrote `salaries`.

**Cause.** To keep the replacement of a table's right by a general one working, `none` was accepted whenever the same command named `*`.

**Fix.** It is accepted only if the user has an entry for that table, which it then deletes.

**Cost.** None.

**Test.** `TestRightThatTheGeneralOneOutranksIsRefused` in `internal/node/admin`.
