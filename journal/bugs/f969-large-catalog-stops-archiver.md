# F969, first part: a catalog above 4 MiB stopped the archiver

**Found by** a model-written test. [The second part](f969-large-catalog-slows-failover.md) is open.

**How it showed.** With a catalog of 4.5 MB, an archiver that was 16 changes behind failed forever with `reply length is 73046233; expected 0 to 67108864`.

**Cause.** A batch had a limit of 16 catalogs, but none in bytes.

**Fix.** A batch takes no further catalog once it has 4 MiB of them, and says that it was cut. The search for missed catalogs needs that mark, because it must not pass the end of a cut reply. A node reads its files only as far as the batch goes.

**Cost.** A node encodes each catalog of a batch twice.

**Test.** `TestLargeCatalogsArriveOneAtATime` in `internal/storage/archive`.
