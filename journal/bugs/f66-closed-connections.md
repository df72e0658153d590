# F66: closed connections stayed open behind a blocked `CHANGES`

**Found** by a model-written stress test.

**Symptom.** A client pipelined five `CHANGES $ BLOCK 300000` and closed, 600 times. The node kept 585 descriptors for five minutes, and refused that user's new connections.

**Cause.** Only a read showed the close, and a reader with a full pipeline, or before an `ADMIN`, does not read.

**Fix.** A reader that waits for replies polls its socket every 500 ms. A reset ends the connection. After the end of the input, the blocked commands get the same 5 s as when a read finds it, and then an error.
A client that has gone answers that with a reset. Only the commands in progress are cancelled: a client that closes its sending half after a long pipeline must still get its later `ADMIN` run.

**Cost.** A timer for each wait. A close that is stuck behind more input than the socket holds is not seen, because it has not arrived.

**Tests.** `TestClosedConnectionIsReleasedBehindABlockedCommand`, `TestHalfClosedClientGetsTheRepliesBehindABlockedCommand`.
