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
| Keep the catalogs on disk | The content dictionaries of a dropped table must leave each node at once. And a node that was down has not seen them |

**Cost.** Frame format 4, with 2 or 3 more bytes a frame. A silent node delays the archive by 3 s when the count skips. It needs cluster version 4.
Before that, and in older archives, the node's observation still dates a catalog, now by the cluster's time.

**Tests.** `TestRestoreHasTheCatalogsThatTheArchiversNodeMissed` and `TestRestoreAndVerifyReportACatalogThatNoNodeHas` in `internal/node`, and `TestFastClockOfTheArchiversNodeDatesNoCatalog` in `tests/recovery`.

**Still open.** A catalog that no running node has, because all of them restarted while no archiver ran. Keeping catalogs on disk was rejected above. The expected failure is `TestKnownBugF5…` in `internal/node`.
