# F912: a consumer of a rarely written table never resumed

**Found by** a model-written test that stopped a named consumer, wrote much to another table, and then one row to its own.

**How it showed.** Every `CHANGES` ended at the client's timeout of 6 s. The cursor never moved, so the log was eventually trimmed past it. Scanning 10.3 million entries took 8.5 s.

**Cause.** A page was read until it was full or the log ended. The timeout cancelled that scan, and each retry started at the same cursor.

**Fix.** A scan ends after 500 ms, and at least one chunk, with the `next` that it has reached. A command with `BLOCK` continues until it has a change or its `BLOCK` ends. Four other places had assumed that a short page ends the log:

- A router started its shared command at such a page's cursor, which would have delayed the group's other partitions. It now fetches again while the cursor is far behind.
- From `0:0`, a page of a table that replaces another was refused unless it reached the replacement. It now starts there.
- `quorate changes --limit` printed one page. It now passes over the empty ones.
- The search for a saved cursor's time had no bound either.

| Rejected option | Against |
|---|---|
| A budget in bytes | It bounds no time while many consumers share the two readers, or the archive has many small segments |
| The Go client repeats the command until the log ends | A caller with a deadline would again lose the progress |
| An index of each table's entries in the log | A new stored form, and no help for a rarely written partition |

**Cost.** An empty page without `BLOCK` no longer implies that the consumer has caught up.

**Tests.** `TestEachPageOfARarelyWrittenTableEndsSoonAndAdvances` and `TestShortPageFromTheOldestPositionIsOfThePresentTable` in `internal/frontend/feed`.
