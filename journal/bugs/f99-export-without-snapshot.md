# F99: `export --stale` and `--after` wrote half of a transaction

**Found by** a model-written test of the clients: 7 of 30 exports lacked a row that transactions moved between two keys, or had it twice.

**Cause.** With either flag the export took no snapshot, so each page was a read of its own.

**Fix.** It always reads a snapshot, which meets both bounds. With `--after`, one read first checks that the write is not lost. Removing the flags would break
scripts for nothing.

**Cost.** Such an export needs a leader, and is refused on a table whose synchronous writes may be missing.

**Test.** `TestExportWithABoundIsOneState` in `tests/outdated`.
