# F96: `--right TABLE=none` printed `OK` and restricted nobody

**Found by** a model-written test of the operator's tools. A user with `*=write` kept writing the table.

**Cause.** The higher of the two rights applies, and `none` only deletes the table's entry.

**Fix.** A change that sets a table's right below the user's resulting right on `*` is refused. Letting the table's entry win would silently take access
from existing users, and needs a stored `none`.

**Cost.** Such a command now fails. `none` still deletes an existing entry if the same command names the right on `*`, which is how one replaces a table's right by that.

**Test.** `TestRightThatTheGeneralOneOutranksIsRefused` in `internal/node/admin`.
