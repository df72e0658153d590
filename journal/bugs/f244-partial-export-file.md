# F244: a killed export left a partial file under its final name

**Found by** a model-written test of the clients, from the code.

**Cause.** `export --output` wrote the file in place, and removed it only after an error. After `SIGKILL` or a power loss, an `import` could take what was left for a whole export, and the repeated export failed because the file existed.

**Fix.** It writes `FILE.incomplete-*`, syncs it and renames it.

**Cost.** One sync of the directory.

**Test.** `TestExportFileHasItsNameOnlyWhenComplete` in `internal/cli/jsonl`.
