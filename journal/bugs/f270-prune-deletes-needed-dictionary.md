# F270: `prune` deleted the only catalog with a dictionary that a restore needed

**Found by** a model-written test of backups, on real processes. It needs the cases of [F224](f224-dictionary-omitted-by-backup.md) and [F239](f239-silent-dictionary-holder.md) together.

**How it showed.** A backup omitted a content dictionary that a suspended write used. The write committed, the table was dropped, and the archive got the dictionary only in a supplement.
An `export` within `--keep` had 1,501 rows before `prune`, and failed afterwards.

**Cause.** `prune` deleted every catalog below the oldest kept backup's, as if that backup or a later catalog had every dictionary.

**Fix.** It stops at the last catalog that has a dictionary of one of that backup's tables which no later catalog has. The first fix skipped the dictionaries of that backup itself, and a second test showed that a later backup can omit them. Keeping only that object would leave a hole in the chain, which the archiver takes for missed dictionaries.

**Cost.** `prune` reads each catalog once. If a table was dropped, its last catalog and the later ones stay until the oldest kept backup follows the table's drop.

**Test.** `TestArchiveGetsTheDictionaryOfANodeThatWasSilent` in `internal/storage/archive`. The original script exports all rows.
