# F224: a restore omitted a table whose dictionary was in the archive

**Found by** a model-written test of backup and restore, on real processes.

**How it showed.** A table's setting changed from `content` to `none` while a write was suspended, and a backup was taken. The write then committed. A restore with the archive omitted the whole table, with a warning.
After a later change of the catalog, `backup verify` called the archive intact although a restore to an earlier point still did so.

**Cause.** A backup omits the dictionaries that the setting excludes, but the write's copy follows the backup and uses one. A replay read only the catalogs between the backup and its restore point.

**Fix.** For a dictionary that those lack, `restore`, `export` and `verify` search every catalog of the archive. Only a dictionary that a row needs is added, so a restore still removes the others.
Keeping the dictionary in the backup was rejected: a backup is the documented way to erase it.

**Cost.** One pass over the catalogs for each such dictionary.

**Test.** `TestRestoreTakesADictionaryThatTheBackupOmitsFromTheArchive` in `internal/node`.
