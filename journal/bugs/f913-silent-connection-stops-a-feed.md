# F913: one silent connection stopped a table's feed at a router

**Found by** a model-written test whose proxy stopped forwarding only the connection of the router's blocked `CHANGES`.

**How it showed.** For 40 s, every consumer of that user and table got successful empty pages, and none of 20 acknowledged writes.

**Cause.** A relayed command waited for its reply as long as the router used that node. The probes that judge the node use another connection. The same held for the shared saves of partitions' cursors, and for `ADMIN` and `LOSSES`, each of which kept one of its user's slots.

**Fix.** Every read and write of a relayed command has a deadline: `BLOCK` plus 5 s for a shared `CHANGES`, and [a minute](f1132-router-abandons-a-queued-page.md) for the others. It measures silence, so a large page on a slow link, or one that waits for its turn in the router, is not affected.
A command that changes nothing is repeated once, on a new connection and with twice the timeout, in case the node was only busy. After that it gets `REFUSED`, so the consumers of a shared command learn of it too. An administrative change gets `UNKNOWN`.
This replaces the separate timeout of commands for one particular node.

| Rejected option | Against |
|---|---|
| TCP keepalive | A proxy answers it |
| A margin below 5 s | A node waits 4.5 s for a leader and 4 s for the archive, and the repetition would discard that work |
| Repeat without a limit | If only large replies are lost, consumers would again get empty pages for good |

**Cost.** The consumers get empty pages for up to 6 s before the repetition.

**Tests.** `silent_relay_test.go` in `tests/protocol`.
