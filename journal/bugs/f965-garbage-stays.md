# F965: garbage stayed in the value log

**Found by** a model-written test of 0.5.0, and the second part by a model-written review. **Partly open:** see the last section. All tests are in `kvstore/census_limits_test.go`.

## An idle node on a full disk

**How it showed.** Another file took the disk below the reserve. 85 MiB of garbage stayed beside 287 live, and writes were refused throughout 45 s.

**Cause.** Only a write made a census due, and a full disk refuses writes.

**Fix.** A census is also due while space is scarce and the last collection did not use the limits for that. Writes now succeed within 3 s of the first fill.
The first script of this case took the freed space for its own file, since the collection now ends during its fills. Its replacement leaves those bytes free, and still fails with 0.5.0.

**Test.** `TestIdleStoreFreesGarbageOnceSpaceIsScarce`.

## A failed scan of the row filter

**Cause.** The collector waited for the row filter, so that the first scan has the disk to itself. A failed scan leaves no filter, and only a drain repeats it, which a full disk blocks: the circular wait of [F425](f425-census-waits-for-a-blocked-flush.md).

**Fix.** The collector waits for the end of the first scan, whatever its result.

**Test.** `TestCollectionContinuesAfterAFailedScanOfTheRowFilter`.

## Far beyond the index's capacity

**How it showed.** With eight times the rows that the memory can index, the value log took 3.2 times its live bytes, and grew linearly.

**Cause.** The census's Bloom filter has a fixed limit. Saturated, it reported nearly every dead record as live.

**Fix.** Beyond two live records for each byte of the filter, the census only selects the files to rewrite, and removes those without a live record. Each range of selected files that fits the filter then gets a census of its own,
with all of the usual steps, so the argument for its safety is unchanged. Exact bitmaps were not tried: IDs are sparse in rewritten files, so their size has no bound either. The same run now ends at 1.33 times, and its largest sample under load is 2.1 times.

**Cost.** One more scan of the keys for each range, only beyond twice the rows that the index holds.

**Test.** `TestGarbageIsFreedFarBeyondTheCapacityOfTheCensusFilter`.

## Many snapshots

**How it showed.** With 128 snapshots of one state no census ended in 100 s, and the value log reached 5.8 times what rows and snapshots needed.

**Cause.** The census scanned every key once for each snapshot.

**Fix.** A record is never referenced again, so a snapshot has only those records below an older one's end of the value log that the older one has too. The census takes the oldest first, and skips a snapshot that has no later record of the census.
A snapshot that is closed during its scan covers no other. The same run now peaks at 1.6 times.

**Tests.** `TestCensusScansSnapshotsWithTheSameRecordsOnce`, `TestCensusScansTheOldestOfSuchSnapshots` and `TestSnapshotThatClosesDuringItsScanCoversNoOther`.

## Open

Snapshots with writes of large rows between them still cost one scan each: `TestKnownBugF965CensusScansEachSnapshotThatHasNewRecords`. Two options were considered, and neither was built:

- Keeping every record that was appended between two snapshots needs no scan, but retains all garbage of that time.
- The live records of that range do not change while the later snapshot is open. So its usage of each file could be kept between censuses, and the snapshot scanned again only when one of those files is rewritten. This is the likely fix.
