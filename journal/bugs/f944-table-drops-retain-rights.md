# F944: Each dropped table retained a copy of every user's rights

**Found by** a model-written test.

**How it showed.** With 300 users of 100 rights, about 215 drops of empty tables exhausted all nodes of 400 MiB together.

**Cause.** A drop cloned the rights of every user, and a node kept its last 1,024 catalogs for an archiver, whatever their size.

**Fix.** A drop clones only the rights that name the table. That leaves the drop of a table which every user names, so the retained catalogs are also bounded in bytes, to a 32nd of `memory` and at most 256 MiB.
Each counts what it does not share with its successor, found by reflection, so a new field needs no estimate. Its size in JSON would have been simpler, but at the limit of 8 MiB a small node would then keep one catalog.
A [reservation](../memory-reservation.md) does not fit, because nothing would release it.

**Cost.** An archiver that is behind gets more of the catalogs from the nodes' files. The last replaced catalog stays in memory whatever its size, so that it can be saved. A node whose disk is full saves none, and now remembers fewer large ones.

**Tests.** `TestDropOfATableCopiesOnlyTheRightsThatNameIt` in `metadata`, and `TestRecordedCatalogsAreBoundedInBytes` in `archive`.
