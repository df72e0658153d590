# F958, first part: a failed index build kept rows' keys in the control state

**Found by** a model-written test.

**How it showed.** The build of a unique index failed at two rows whose keys were e-mail addresses. After both rows had been deleted, the keys were still in the witness's files and in a new backup.

**Cause.** `FailedIndex.Cause` was the text of the error, with up to two keys and a parser's remark on the value.

**Fix.** The control state holds one of three constant texts. The leader keeps the full one in memory until the index is dropped or created again. `index list`, and so `index create`, asks for it with a status request that names the table, and only for a user who may read that table.
`upgrade finalize`, a restore and a recovery replace the texts of release 0.5.0.

| Rejected option | Why |
|---|---|
| Store the rows' versions instead | No command finds a row by its version, and another build names the key exactly |
| Store the text in a row of an internal table | It would be in every later backup too |
| Clear the cause when the row is deleted | The key would still reach the witness, and each delete would need a check |

**Cost.** After a change of leader, the list no longer names the key until the index is created again. A refused `QUERY` never does. Backups and archived catalogs that 0.5.0 has written keep their texts.

**Elsewhere.** A search of the messages that format a key or a value found no other that reaches the control state or the event history. Content dictionaries do by design.

**Tests.** `TestFailedBuildNamesTheKeyAndConstrainsNothing`, `index_causes_test.go` in `internal/metadata`, and the simulator's check of each stored cause.
