# F120: an outdated node said that an existing table was dropped

**Found by** a model-written test of the [fix of F28](f28-table-created-again.md), which caused it. A replica whose control messages stalled gave a final `ERR` for a
valid cursor of the new table.

**Cause.** Its log had applied the drop, and in its control state the name still meant the old table.

**Fix.** Like every denial, that one now needs the leader's control state.

**Cost.** One round trip before the error.

**Test.** `TestOutdatedNodeRejectsNoCursorOfALaterTable` in `tests/outdated`.
