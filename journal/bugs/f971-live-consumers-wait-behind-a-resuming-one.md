# F971: at a router, live consumers waited behind one that resumed

**Found by** a model-written test in which 64 partitions resumed far behind, with their name and `$`.

**How it showed.** Another consumer of the same user, at the end of the log, waited 10 s and got `REFUSED`.

**Cause.** A router chooses a command's slots by its position. A named consumer with `$` or `0:0` has none, and counted as live, so those commands held all 32 of the user's live slots.

**Fix.** Such commands have slots of their own. Each holds one only for [a bounded scan](f912-consumer-of-a-quiet-table-never-resumes.md), and its consumer's next command has a position.

| Rejected option | Against |
|---|---|
| The slots of the consumers that are far behind | A live consumer that restarts would queue behind all of them |
| The router first reads the saved cursor | It needs a new command at the nodes |

**Cost.** Up to 128 more connections from a router to the nodes. The first commands of consumers that restart at the same moment still share their slots.

**Test.** `TestOnlyACursorFromSecondsAgoIsBacklog` in `internal/router`.
