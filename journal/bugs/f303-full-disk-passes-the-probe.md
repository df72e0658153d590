# F303: an outage of a full disk counted as damage

**Found by** a model-written review of the fix of [F114](f114-outage-at-start.md). No run had shown it.

**Cause.** A read that keeps failing is damage only if the disk can sync a write. The probe also accepted `ENOSPC` and `EDQUOT`, on the wrong guess that "a full disk has
answered too". A file system returns both from counters in memory. So a full disk that was briefly unreachable passed the probe, and the node would have set intact files aside.

**Fix.** Only a successful sync counts. After any other result the read fails with both errors, and the node exits with 1 and changes nothing.

**Rejected.** Overwriting a sector of a preallocated probe file needs no free space, except on a copy-on-write file system. But every directory of a node, and every
directory that a tool reads, would need such a file.

**Cost.** A real bad sector on a disk without 4 KiB of free space stops the node until the operator frees some. The error names both causes.

**Test.** `TestOutageOfTheWholeDiskIsNoDamage` (`internal/storage/diskio`). Its three cases of a full disk failed before the fix.
