# F947: After a table's drop, each snapshot copied the write buffer's index

**Found by** a model-written test.

**How it showed.** With 230,000 small rows and one dropped table, ten clients that took a snapshot for each list raised a node of 400 MiB to between 530 and 687 MiB.

**Cause.** A snapshot kept sorted runs of exactly its own state until the next flush. After a drop those were copies without the hidden records. Without one, a snapshot that was older than the shared runs sorted its own.

**Fix.** No state has runs of its own. A scan merges the shared ones, skips the hidden records, and follows a later record back to its own state through the hash index. That also replaces the list of 32 earlier orders.

Not chosen: listing runs for each scan's span alone. An old snapshot would sort again for each page.

**Cost.** A scan at a snapshot passes the later keys in its span, which count toward its step limit. A range of 100 rows in the write buffer took 100 to 125 µs, against 102 to 106 for 0.5.0, in three alternating runs on a busy machine.

**Tests.** `TestSnapshotsCopyNoRunOfTheWriteBuffer` in `kvstore`. `TestScanOfAnEarlierStateSharesTheLatestRuns` replaces the test of the earlier orders.
