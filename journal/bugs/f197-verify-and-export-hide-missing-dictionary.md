# F197: `backup verify` and `export` did not report what an archive lacks

**Found by** a model-written test of the fix of [F5](f5-catalog-of-a-restore-point.md).

**How it showed.** An archive lacked a dropped table's content dictionary. `verify` called it intact, and `export` failed with the message of a node's read.
`export --input` also printed none of a restore's warnings, so it wrote rows of `recovered-N` without a reason.

**Cause.** `verify` did not decode entries, and `export` neither ran a restore's check of the rows nor printed its warnings.

**Fix.** `verify` names each table whose values use a dictionary that no catalog defines. `export` runs the check of a restore: it omits such a table and warns, or fails if the table was named.

**Cost.** `verify` decompresses the archive's frames. An export with `--archive` scans its temporary store twice. Neither was measured.

**Test.** `TestVerifyAndExportReportADictionaryThatNoNodeHas` in `internal/node`.
