# F207: `export --at` failed if any table was created after the snapshot

**Found by** a model-written test of reads, from the code.

**Cause.** Without table names, the export took today's list, and reading a newer table is an error.

**Fix.** Before it writes, it reads one row of each table and omits those that the snapshot lacks. A table that the user names still fails, as does one that is replaced during the export.
The error has no reason code, so the export matches its message, which earlier nodes also send.

**Test.** `TestExportOfAGivenSnapshotOmitsNewerTables` in `tests/snapshot`.
