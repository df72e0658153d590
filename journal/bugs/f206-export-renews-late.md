# F206: `export --at` let its snapshot expire

**Found by** a model-written test of reads, from the code.

**Cause.** The first renewal came after 10 s. That suits the export's own snapshot, but a given one may have less time left, and the export then failed with `LOST`.

**Fix.** A given snapshot is renewed at the start.

**Cost.** A short `export --at` now also keeps its snapshot for a minute, and takes one of its user's 128 long leases meanwhile.

**Test.** `TestExportRenewsAGivenSnapshotAtItsStart` in `tests/snapshot`.
