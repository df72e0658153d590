# F277: a login at an outdated node got `NOAUTH` although its password is valid

**Found by** a model-written test of the clients. Release 0.3.0 has it too.

**How it showed.** A user was dropped and created again with the same password while a node was cut off. A later login succeeded there. Once the node had caught up, each command of that connection got `NOAUTH`,
until the node closed it 30 s later.

**Cause.** A login ends with its salted hash, and the node had verified the former one. It cannot tell whether the change preceded the login.

**Fix.** A login is *settled* once the leader's state at some later time has accepted it, or has lacked its user. Only then is `NOAUTH` true for it. No access is widened.

| Path | How a login is settled | Until then |
|---|---|---|
| RESP, at a node | The login awaits a confirmation of the state for up to 1 s, unless the node has noticed that it is cut off or behind. Concurrent logins share one | The leader's `NOAUTH` becomes `REFUSED` with `behind`. Once the node knows that the login has ended, it answers `REFUSED` with `closing`, and closes the connection |
| RESP, at a router | By the leader's answer, which a router's login already awaits for up to 1 s | The same |
| HTTP | After a `NOAUTH`, the server verifies the request's password again, against a confirmed state | `REFUSED` with `behind`, unless that fails too |

| Rejected | Why |
|---|---|
| Review only a login that was accepted while the leader was silent or the state behind, the first fix | It missed the first 1 s of a partition and 3 s without control messages, relayed the leader's `NOAUTH`, and did not cover routers or HTTP |
| Require the confirmation at each login | A cut-off node must still accept logins for `STALE` reads |
| Start the confirmation without awaiting it | Tried. A partition just after the login left it unsettled, so a later change of the user closed the connection, and `TestRevokedUserGetsNoLaterRowFromANodeThatWasDisconnected` failed |
| Keep the password, and verify it against the new hash | A node would hold passwords in plain text, and a connection could outlast the drop of its user |
| Rely on the periodic confirmation | A password change within a second of a login would close a connection on which a program may send `AUTH` again |

**Cost.** If the password really changes before the login is settled, the connection closes instead of getting `NOAUTH`. A login at a node now takes a round trip to the leader, as at a router, and up to 1 s during a failover.

**Not covered.** A node that still waits for its cluster after a power loss has no leader to ask. It passes on the other members' `NOAUTH` for `declare-lost`, which is false if it has missed that the user was created again.

**Tests.** Those with `Login` in their names in `tests/outdated/denial_test.go`.
