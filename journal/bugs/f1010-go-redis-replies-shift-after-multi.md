# F1010: after a rejected `TxPipelined`, go-redis returned other commands' replies

**Found by** a model-written test with go-redis 9.17.2 and its default options.

**How it showed.** `TxPipelined` with a `PUT` of 10 KB through a router failed, as documented. The client's later replies were then shifted by two: a `PUT` committed and returned `ERR`, and a `GET` returned another key's row. That happened in 40 to 88 of 100 rounds.

**Cause.** The server answered `MULTI` with an error, and flushed that before it had read the rest of the block. go-redis stops reading at an error from `MULTI`, and pools the connection unless more replies are in its buffer already.
We had [dismissed this](../connection-modes.md) from the source of 9.24.0, which closes the connection. Redis answers `OK`, so the defect does not show there.

**Fix.** `MULTI` gets `OK`, also without a login and on a node that refuses access, since those errors would shift the replies too. Each command of the block and `EXEC` get an error that names `TXN`.
The two errors that can still answer a first `MULTI`, a connection limit and unparsable input, close the connection.

| Rejected option | Against |
|---|---|
| Close the connection after the error | A client that is still writing its block gets a reset instead of the advice |
| `EXECABORT` for `EXEC`, as in Redis | One more error code. All five libraries report `ERR` from `EXEC` and stay in step |
| Require go-redis 9.24 | Nothing would enforce it |

**Cost.** A person who types `MULTI` sees the error one command later.

**Tests.** `TestNothingRunsUntilMultiEnds` and `TestMultiSucceedsWithoutAccess` in `respserver`. `tests/stockclients` sends a transaction and then a read with each of the five libraries. With go-redis 9.17.2, none of 200 rounds had a wrong reply after the fix.
