# F234: a client with a valid password got `NOAUTH` until it was restarted

**Found by** a model-written test of the clients.

**How it showed.** An operator set the same password again, undid a wrong change, or dropped and created the user. New logins succeeded, but every call of a running Go client still got `NOAUTH` after 66 to 72 s.
Through a router, a login that followed such a change ended too, when a replica that had missed the change caught up.

| Cause | Fix |
|---|---|
| Each hash has a new salt, and a login ends with its hash | Setting the present password keeps its hash, unless the user also has an old one to drop |
| The Go client logged in only when it dialed, and kept a connection after `NOAUTH` | It replaces its connections, and repeats the call once |
| The poller's reads have no timeout, so the server never closed a connection whose login had ended | That connection leaves the poller at its next command. It closes 30 s later unless it logs in, so a Redis library connects again |
| A router revoked a login when any of its links lost access. A node that is behind had accepted one under the former hash | It only closes a standby. A revocation reaches the active node's link or the leader's too |

Closing at the first `NOAUTH` would be quicker for Redis libraries, but a program may send `AUTH` again on that connection.

**Cost.** One more password hash for each `user.alter` with a password, and one lookup of the user for each polled read; not measured. A Go client whose password has really changed now attempts a login in each call.

**Tests.** `tests/protocol/login_test.go`, `TestCallIsRepeatedOnceAfterItsLoginHasEnded` in `client`, and `TestPolledConnectionLeavesThePollerOnceItsLoginHasEnded` in `internal/frontend/respserver`.
