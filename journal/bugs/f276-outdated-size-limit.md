# F276: a node that had missed a grant answered a large write with `ERR`

**Found by** a model-written test of the clients. Release 0.3.0 has it too.

**How it showed.** A reader got the write right while a node was cut off. That node answered its 3 MiB `TXN` with `ERR protocol error: command is too large`, on which no client tries another node.

**Cause.** The RESP parser's limit of 2 MiB for a user without a write right came from the unconfirmed control state. HTTP already confirmed it.

**Fix.** If only that limit rejects a command, the node confirms its state as for a `NOPERM`. It then continues, repeats the error, or refuses and closes the connection.

**Cost.** A reader's oversized command waits for one query to the leader, at most 2.5 s.

**Test.** `TestNodeThatMissedAGrantDeniesNoLargeWrite` in `tests/outdated`.
