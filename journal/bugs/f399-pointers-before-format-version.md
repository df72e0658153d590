# F399: a store of format version 2 could hold pointers

**Found by** a model-written review of the [value log](../value-log.md). No release had this bug.

**Cause.** `Apply` chose the format version, and the drain chose later whether to separate rows. If `SeparatesRows` became true in between, the drain wrote pointers
beside a progress record of version 2. That happens at `upgrade finalize`, and at a start, before the node knows the cluster's version. The next `Apply` corrected it.
Release 0.4.0 would decode such a pointer as a row. I know no way to make it do so, since the finalized control state also makes it refuse the directory.

**Fix.** A batch whose progress record has an earlier version keeps its rows in Pebble. The decision is per batch, because a snapshot divides a drain.
Rewriting the record in the drain was the alternative; it would have given that record two writers.

My first fix missed `Import`, which copied the version of the backup's source. It now writes that of its own layout.

**Tests.** `TestNoPointerPrecedesItsFormatVersion` and `TestImportWritesTheFormatVersionOfItsOwnLayout`.
