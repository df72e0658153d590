# F7: one passing `EIO` set an intact store aside

**Found by** a model-written test of storage, on FUSE disks.

**How it showed.** One read of a scrub failed once on two of three nodes. Both set their store and control files aside, and the cluster stopped.

**Cause.** `Store.Scrub` called every `EIO` damage: without a second attempt, and also for the links, writes and syncs of its own checkpoint.
It did the same with any error that has no errno, such as the store's failure after a failed sync of the manifest.

**Fix.** `diskio` repeats a read that fails for about 3 s, for every reader of the store, the log, the control files and `origin`.
Only `diskio.ErrUnreadable`, the error that remains, is damage. A failed write, a held lock and a stopped engine never are.

An outage of the whole disk is [told apart by a write](f114-outage-at-start.md).

**Cost.** A read of a bad sector blocks for 3 s before the repair begins.

**Tests.** `TestReadErrorIsDamageOnlyIfItRepeats` and `TestFailedWriteOfAScrubIsNoDamage` (`internal/storage/kvstore/read_fault_test.go`).
