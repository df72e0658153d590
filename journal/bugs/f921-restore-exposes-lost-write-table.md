# F921: a restore turned a table for lost writes into a client's table

**Found by** a model-written test.

**How it showed.** While the archiver was stopped, a fence arose and lifted, and the nodes restarted one at a time. A restore to a position during the fence had a table `recovered-3` with the records of lost writes. `verify` had said "intact".

**Cause.** The leader creates that table without a new catalog sequence. So no node saved the catalog to a file, the archiver did not look for it, and `verify` did not miss it.

**Fix.** All three now also follow table IDs. A node saves a catalog whenever `NextTable` rises. The archiver asks every node if its next catalog lacks an ID that the archive has not seen. `verify` reports frames with a table that no catalog defines.

Raising the sequence instead would change the effect of control commands, and so would have helped only after an upgrade's end.

**Cost.** One more file for each fence. The summary of an encrypted catalog has `NextTable`.

**Tests.** `TestArchiveGetsATableForLostWritesThatWasDroppedBeforeARestart` and `TestVerifyReportsTheFramesOfATableThatNoCatalogHas` in `internal/storage/archive`.
