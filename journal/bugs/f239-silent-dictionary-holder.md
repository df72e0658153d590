# F239: the archiver skipped a content dictionary whose only holder was silent

**Found by** a model-written test of backups, on real processes. It is a gap in the fix for F180.

**How it showed.** While no archiver ran, a table with a content dictionary was filled and dropped, and two of three nodes restarted. The third was paused for 10 s as the archiver started. An `export` of the table then failed for want of the dictionary.

**Cause.** The archiver waits 3 s for each node's missed catalogs. It then stored those from the restarted nodes' files, which have no content dictionaries, and never asked again.

**Fix.** Dictionary IDs are consecutive, so the archive itself shows which are missing. At its start, and after a catalog that skips one, the archiver reads the last 1,024 catalogs in the background.
If an ID is missing, it asks every data node until each has answered. It stores a catalog that has the dictionary as `catalog/N-dictionaries`, because objects are immutable. `FindDictionary` reads those too, `prune` deletes them, and 0.3.0 ignores the name.

**Rejected.** A longer wait would stall the archive on a dead node. A list of silent nodes in memory would not survive the archiver's restart.

**Cost.** Those reads, and a request every few seconds to a node that is down while a dictionary is missing.

**Test.** `TestArchiveGetsTheDictionaryOfANodeThatWasSilent` in `internal/storage/archive`, with and without a restart. The original script exports all 3,000 rows.
