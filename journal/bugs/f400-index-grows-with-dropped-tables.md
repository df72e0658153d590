# F400: the record index grew with every table that was dropped

**Found by** a model-written review of the [value log](../value-log.md). No release had this bug.

**Cause.** A drop does not name its keys, so their slots stay until the index is filled again. They counted toward the load, and each new table had at least twice
the size of the last. A store that loads and drops tables thus reached the limit of 5/16 of the memory, however few rows it had.

**Fix.** The new table has at most three slots for each record of the value log. Without drops, that is never less than twice the old size.

**Left.** An index that has reached its limit is not filled again until a restart, because two tables of that size would exceed the limit.
A dropped table's slots then displace older live rows, whose reads go through Pebble.

**Test.** `TestIndexDoesNotGrowWithTheRowsOfDroppedTables`.
