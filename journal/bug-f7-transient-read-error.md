# F7: one passing `EIO` set an intact store aside

**Found by** a model-written test of storage, on FUSE disks.

**How it showed.** One read of a scrub failed once on two of three nodes. Both set their store and control files aside, and the cluster stopped.

**Cause.** `Store.Scrub` called every `EIO` damage: without a second attempt, and also for the links, writes and syncs of its own checkpoint.
It did the same with any error that has no errno, such as the store's failure after a failed sync of the manifest.

**Fix.** `diskio` repeats a read that fails with `EIO` three times over one second, for every reader of the store, the log, the control files and `origin`.
Only `diskio.ErrUnreadable`, the error that remains, is damage. A failed write, a held lock and a stopped engine never are.

An outage of the whole disk that lasts longer than that second fails one of the node's syncs first, which stops it without a repair.
A second reading during the repair was not built: it would add nothing to that.

**Cost.** A read of a bad sector blocks for one second before the repair begins.

**Tests.** `TestReadErrorIsDamageOnlyIfItRepeats` and `TestFailedWriteOfAScrubIsNoDamage` (`internal/storage/kvstore/read_fault_test.go`).
