# F262: zeroed last records on all holders lose a write without a record

**Open.**

**Found by** a model-written test of the fix for [F253](f253-damaged-records-of-a-majority.md), on real processes. Release 0.3.0 has it too.

**How it shows.** As F253, with bytes 25 to 56 of both last records zeroed. The acknowledged `ALL CLUSTER` write is gone, `AWAIT` says `ABORTED`, and `LOSSES` is empty. That is two faulty disks, where three data nodes tolerate one.

**Cause.** Without a valid header, preceding position or first frame, a node [cannot tell](../torn-appends.md) the record from unwritten space, and reports no torn log.

**Why it has no fix.** Take a power loss just before those records were written, and one just after it that zeroes them. The files are equal, so a record in the second case is one after every power loss.
Treating any nonzero bytes after the log's end as a tear would cover a partly zeroed record, but segments are reused and so hold earlier bytes there.

**Test.** `TestFaultModelErasedLastRecordsOfAMajorityLeaveNoRecord` in the simulator asserts this limit of the fault model.
