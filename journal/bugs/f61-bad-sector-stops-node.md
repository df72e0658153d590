# F61: one unreadable sector stopped the node at every start

**Found by** a model-written test of storage, on FUSE disks.

**How it showed.** With a bad sector in a control file, `origin` or the store's manifest, every start ended with `input/output error`. Garbage in the same sector was repaired.

**Cause.** Those readers, and the log's, returned `EIO` as a plain error, which starts no repair.

**Fix.** A sector that [stays unreadable](f7-transient-read-error.md) is damage. The log, the control files, `origin` and `clock` have checksums and a repair for each part,
so `diskio.ReadSectors` gives them garbage in its place, and the readable sectors around it. For Pebble's files it is `storage.ErrCorrupt`.
The start's rewrite of a control file skips such a sector, so that garbage never replaces bytes that may become readable again. The scrubber then writes the file in whole sectors.

**Cost.** 3 s for each read that meets the sector.

**Tests.** `TestBadSectorIsRepairedLikeOtherDamage` (`internal/storage/wal`), `TestReadErrorIsDamageOnlyIfItRepeats` (`internal/storage/kvstore`) and
`TestOnlyASectorThatStaysUnreadableIsReplaced` (`internal/storage/diskio`). The control files use the operating system directly, so only the FUSE case reaches them.
