# F158: `--resubmit` skipped a write to an existing table as dropped

**Found by** a model-written test of the fix of [F22](f22-resubmit-wrong-rows.md), which caused it. No release has it.

**How it showed.** A node missed the drop and the creation of a table, and acknowledged an `ASYNC` write to the new one. After that write's loss, `--resubmit` said that its table was dropped.

**Cause.** The record had the table's ID from the gateway's control state, but the leader resolves the name in its own.

**Fix.** The log decides. A table that replaces another has `ReplacesAfter`, a position between the drop and the creation, and a write belongs to it if its position is later. Records no longer get IDs.

**Cost.** None. **Test.** `TestWritesOfADroppedTableStayOutOfItsNamesake`.
