# F143: `OUTCOME` said `not_found` for a listed lost write

**Found by** simulator seed 80017006 at d34b95cb. It was not shown on real processes.

**Cause.** A report can end after any row. Its gateway stopped between a write's record and the row of its ID, so the list had the write, and `OUTCOME` did not.
0.3.0 has the same order of rows; the smaller transactions of F57 made it likelier.

**Fix.** The ID's row precedes the record. If a report ends between them, `OUTCOME` says `lost`, which is true, and the list says that it is incomplete. It costs nothing.

**Test.** `TestAssemblerReturnsOnlyWholeRecords` in `internal/codec/lostwrite` requires that order. The seed passes at that commit with only this change.
