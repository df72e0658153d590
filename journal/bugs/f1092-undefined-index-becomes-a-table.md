# F1092: an index without a definition became a client table

**Found by** a model-written review.

**How it showed.** If no control state of a recovery or a restore had an index that the log had created, its entries became the rows of a table `recovered-ID`. No warning said that an index was gone.

**Cause.** A catalog entry lists an index like a table.

**Fix.** The entry that has written the table's first row says whether that is an index entry. Such a table is dropped, and a warning asks for the index to be created again.
The key of the progress row alone would be no proof, because a client can write that key too.

**Cost.** One read for each undefined table. A table whose first row is older than the retained log stays, as does an empty one.

**Test.** `TestRecoveryMakesNoClientTableOfAnUndefinedIndex`, `TestRestoreMakesNoClientTableOfAnIndexThatNoCatalogHas`.
