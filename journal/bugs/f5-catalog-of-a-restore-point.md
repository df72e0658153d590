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

## A dropped table's content dictionary

One case remained: a content dictionary is trained, its table is dropped, and every data node restarts, all while no archiver runs. A restore to that interval omitted the table, and warned.
It seemed that no fix could keep both promises, the restore and "dropping a table removes its content dictionaries at once". But the second protected nothing on a data node:
its log holds the table's rows until it is trimmed, and a dictionary is only fragments of those rows.

**Fix.** The files keep every dictionary. A file is deleted once the log is trimmed past
the last frame that names its catalog ([F302](f302-former-password-hashes.md)). The witness and the control files still lose the dictionary at once.

Before cluster version 5, the files omit content dictionaries as before. A node could return to 0.4.0, which would keep such a file for 1,024 changes.
So the end of an upgrade writes one more file, which has the dictionaries that were trained before it.

**A wrong guess.** A comment said that a new dictionary does not change the sequence. Then no file would have had even a default dictionary of a dropped table, and the first version of this fix saved a catalog for each dictionary.
The files of a real node showed that the sequence does change: a gateway proposes its dictionary as an operator's command.

| Rejected option | Against |
|---|---|
| Keep the dictionaries of dropped tables in the control state until every log is trimmed | They would stay on the witness, and one stopped node would keep them everywhere |
| Log each dictionary as an entry | A new entry kind, and the entry is trimmed before the last rows that need it, unless each segment repeats it |

**Tests.** `TestDictionaryOfADroppedTableStaysAsLongAsItsLog` in `internal/node`, and `TestArchiveGetsTheDictionaryOfATableThatWasDroppedBeforeARestart` in `internal/storage/archive`, which replaces the expected failure.
`TestVerifyAndExportReportADictionaryThatNoNodeHas` relied on the bug to lose the dictionary, and now deletes its file.

**Limits.** A catalog is still missing, with the warning, beyond 1,024 files or 256 MiB, or if the next change and a crash of every node precede its file.
