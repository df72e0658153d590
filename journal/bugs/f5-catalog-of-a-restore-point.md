# F5: a point-in-time restore had the wrong users, or failed for every table

**Found by** model-written tests of backups and of the known limits.

**Symptom.** A restore revived a dropped user and lost a minimum rule, without a warning. Or it failed for a missing dictionary, although `backup verify` passed.
A restart of the archiver's machine, a partition of its node, or that node's fast clock sufficed.

**Cause.** A catalog was dated by one node's wall clock, at the moment when that node learned of it. The node kept catalogs only in memory, and nothing showed that some were missing.

**Fix.** The control state counts its changes of tables, scopes and users, and every frame carries the leader's count. So the log itself says which catalog was in force, and which one an archive lacks.
An archiver that sees the count skip asks every data node for the catalogs in between, also those that `--addr` omits.
If none has them, `verify` names the span, and a restore into it warns. A table without a definition then keeps its rows under a generated name. One that lacks a dictionary is omitted, and the others are restored.

| Rejected option | Against |
|---|---|
| Stamp the Raft command with the cluster time | Frames trail the clock by 0.1 s, so `--to-position` would stay inexact |
| Log the catalog itself | Each new leader would log all of it, and password hashes and dictionaries would stay in every log |

**Cost.** Frame format 4, with 2 or 3 more bytes a frame. A silent node delays the archive by 3 s when the count skips. It needs cluster version 4.
Before that, and in older archives, the node's observation still dates a catalog, now by the cluster's time.

**Tests.** `TestRestoreHasTheCatalogsThatTheArchiversNodeMissed` and `TestRestoreAndVerifyReportACatalogThatNoNodeHas` in `internal/node`, and `TestFastClockOfTheArchiversNodeDatesNoCatalog` in `tests/recovery`.

## After every node has restarted

The first fix kept catalogs only in memory, so none survived a restart of every data node while no archiver ran. Files had been rejected, because a dropped table's content dictionaries must leave each node at once.

Each data node now writes one catalog of each sequence to `current/catalogs`, without content dictionaries. A restore takes a table's dictionaries from all its catalogs, so those of a table that still exists arrive with a later one.
A node serves the files only when the archiver asks every node, which prefers a copy from memory. The files are valid for one incarnation, since an earlier one may have had a discarded history.

On three real nodes, a table was created, filled with 3,001 rows and dropped, and then every node got `SIGKILL`. `export` from the archive answered `unknown table` before, and has every row now.

**Cost.** One synced file on each data node for each change, outside the loops: 2 to 3 KB in that run. A node keeps 1,024 files or 256 MiB. They hold earlier password hashes, and the structure dictionaries of dropped tables, which have no row's text.

**Tests.** `TestRestoreHasTheCatalogsThatNoArchiverCopiedBeforeARestart` in `internal/node`, and `saved_test.go` in `internal/storage/archive`.

**Still open.** If a table's content dictionary is trained, the table is dropped and every data node restarts, all while no archiver runs, a restore to that interval omits the table and warns.
No node may keep that dictionary, so no fix can keep both promises. The expected failure is `TestKnownBugF5…` in `internal/storage/archive`.
A catalog is also missing, with the warning, beyond those limits, or if the next change and a crash of every node precede its file.
