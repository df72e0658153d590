# F249: a router gave a new table's consumer the final error of the dropped one

**Found by** a model-written test of the fix for [F225](f225-catch-up-during-changes.md), on real processes.

**How it showed.** One consumer blocked on a table through a router whose node's control messages stalled. The table was dropped and created again. Another consumer, with a cursor of the new table, got `cursor_expired` for a position that it had never sent, in 9 of 29 trials.

**Cause.** Consumers of one user and table name share a watch, and all got its error.

**Fix.** After a watch's `ERR`, a consumer whose cursor is beyond the watch's fetches with its own. The script then showed it in 0 of 24 trials.

**Cost.** One more request in that case.

**Test.** `TestConsumerBeyondAFailedWatchFetchesItsOwnCursor` in `internal/router`.
