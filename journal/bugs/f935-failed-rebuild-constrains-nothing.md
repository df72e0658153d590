# F935: a unique index whose rebuild had failed accepted every duplicate

**Found by** a model-written review of [the design](../unique-index-rebuild.md), whose fourth case 5 of 40 seeds of a test had reached. It was shown in the simulator.

**How it showed.** After a possible loss, a merge omitted the write that had freed a unique value, and kept the one that had taken it. The rebuild met both rows and failed.
That removed the index, so clients that had relied on it got receipts for further duplicates, and `status` had no warning.

**Cause.** A failed rebuild was treated like a failed first build, on which no client has relied.

| Option | Result |
|---|---|
| Drop the second row in the merge | Not built: its write was acknowledged |
| Finish the build with one entry for both rows | Not built: queries would omit a row, and the deletion of the other would free the value |
| Refuse every write to the table | Not built: one row would stop all bookings |
| **Stop the build at that row, and keep the index and its predecessors** | Chosen. It constrains writes exactly as during the rebuild |

`index list` shows it as `failed` with both keys, and `status` warns. The remedy is the same as before: correct a row, and create the index again. That now continues the build, so the constraint has no gap.
The leader does not retry by itself, and builds the other indexes meanwhile.

The two rows remain possible. Both writes were valid, and the loss record names the omitted one.

**Cost.** Until the operator acts, the old entries keep their disk space, and a value that was freed since the failover stays refused. It needs cluster version 6.

**Tests.** `TestUniqueIndexWhoseRebuildHasFailedAcceptsNoFurtherDuplicate`, and `TestFailedRebuildIsListedAndWarnedAbout`.
