# F14: `export` and `import` used one node's outdated list of tables

**Found by** a model-written test of the clients. Through a replica that had been cut off for two seconds, `export` omitted a table and exited with 0,
and `import` wrote under a table's former default scope, `ASYNC`.

**Cause.** A node answered `table.list` from its own control state. `export` listed the tables before it took its snapshot, so it could also miss one
without any fault. `import` named the listed default scope in each transaction.

**Fix.** An `ADMIN` operation now waits for the leader's control state, unless it is listed as one that must work without a leader. `export` lists the
tables before and after its snapshot, and takes another if the lists differ. Listing only afterwards would have to skip the tables that were "created after
the snapshot", and so would skip one that is dropped and created again during the export. `import` sends no scope unless it was given one.

**Cost.** `table list`, `scope list`, `scope explain`, `scope advise` and `user list` need a leader. The command line used to print a node's last
knowledge with a warning, which other clients did not get.

**Tests.** `TestExportHasATableThatItsNodeHadMissed` in `tests/outdated`, and `TestImportLeavesTheDefaultScopeToTheLeader` in `internal/cli/jsonl`.
