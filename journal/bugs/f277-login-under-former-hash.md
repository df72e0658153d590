# F277: a login at an outdated node gets `NOAUTH` although its password is valid (partly open)

**Found by** a model-written test of the clients. Release 0.3.0 has it too.

**How it showed.** A user was dropped and created again with the same password while a node was cut off. A later login succeeded there. Once the node had caught up, each command of that connection got `NOAUTH`,
until the node closed it 30 s later.

**Cause.** A login ends with its salted hash, and the node had verified the former one. It cannot tell whether the change preceded the login.

**Fix.** A connection records a login that it accepted while the leader was silent or the state was behind. If that login ends before a confirmed state has accepted it at one of its commands, and the user exists,
the node answers `REFUSED` with `closing` and closes the connection. The client's next login gets the true answer. No access is widened.

**Still open.** `NOAUTH` remains for a request that reaches the leader before the node has caught up, and for a login before the node has noticed its fault (about 1 s of a partition, or 3 s without control messages).
Another `AUTH` helps once the node has caught up, and the Go client logs in again by itself.

| Rejected | Why |
|---|---|
| Confirm the state at each login | Each login would wait for the leader, also during a failover, and a cut-off node must still accept logins for `STALE` reads |
| Keep the password, and verify it against the new hash | A node would hold passwords in plain text, and a connection could outlast the drop of its user |
| Close after every login that no confirmation has followed | A password change within a second of a login would close a connection on which a program may send `AUTH` again |

**Cost.** After a real change of the password, such a connection closes instead of getting `NOAUTH`.

**Tests.** `TestLoginAtAPartitionedNodeEndsWithItsConnection` and `TestKnownBugF277…` in `tests/outdated`.
