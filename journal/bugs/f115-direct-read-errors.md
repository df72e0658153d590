# F115: a bad sector in the log still stopped the node

**Found by** a model-written test of the fix of [F61](f61-bad-sector-stops-node.md), from the kernel's source. The error was injected through FUSE; no real disk was tried.

**Cause.** The log uses direct I/O, for which Linux passes the device's status on: a medium error is `ENODATA`, and a failed integrity check `EILSEQ`. Only `EIO` counted.

**Fix.** One predicate covers `EIO`, `ENODATA`, `EILSEQ` and `EBADMSG`. It costs nothing.

**Tests.** `TestOnlyASectorThatStaysUnreadableIsReplaced` (`internal/storage/diskio`) and `TestUnreadableLastRecordIsNotTakenForTheEnd` (`internal/storage/wal`) use `ENODATA`.
