# F314: recovery from a restart grew with the number of users

**Found by** a model-written stress test of release 0.4.0. After a restart of all nodes, errors lasted 1 s with one user, and 16 s with 100.

**Cause.** A node keeps verified passwords only in memory, and runs one bcrypt at a time. The routers logged in again for every user.

**Fix.** Routers reopen their sessions with [tokens](../multiplexed-links.md#sessions-without-a-hash). A client that connects to a node itself, or a router that has restarted too, still needs one hash for each user.

**Test.** `TestTokenReplacesTheSlowHashOnlyForItsPasswordAndKey` in `internal/metadata/auth`.
