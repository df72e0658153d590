# F28: a consumer passed silently to a later table of the same name

**Found by** a model-written test of the clients. The table was dropped and created again between two calls, and the consumer's copy kept the old rows.

**Cause.** A cursor is a position, and a call compared table IDs only while it was blocked.

**Fix.** The control state remembers the names of dropped tables. A table that takes one again records a position of the leader from between the drop and its
creation. An earlier cursor gets `cursor_expired`. A node gives no cursor of the old table at or beyond the drop, and none of the new one before that position.

| Rejected | |
|---|---|
| The table's ID in a named consumer | It does nothing for a cursor that the client keeps |
| Refuse every cursor before a table's creation | A program may take its position first, and create its table then |
| Find the creation in the log | The feed skips the parts without writes, and a catalog entry has no names |

**Cost.** It needs cluster version 4, and does not know tables that were dropped earlier. After 1,024 distinct names, every new table counts as a replacement.
Creating a replacement asks the leader. The first version trusted [the creating node](f119-creation-after-missed-drop.md) and
[the serving node](f120-false-drop.md) to know the drop.

**Tests.** `TestCursorDoesNotPassToALaterTableOfTheSameName` in `tests/outdated`, and `TestCursorsOfTwoTablesOfOneNameDoNotMeet` in `internal/frontend/feed`.
