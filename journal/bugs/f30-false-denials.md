# F30: a node that was cut off denied valid passwords, rights and tables

**Found by** model-written tests of the clients. The Go client stayed on such a node, because `NOAUTH`, `NOPERM` and "unknown table" are final. A router
took that `NOAUTH` for a revocation, and logged a user's open connections out for good.

**Cause.** The node denied by its own control state, and cannot see that this is outdated.

**Fix.** Before it denies, a node waits for the control state that the leader has after the command arrived, and checks again. Without an answer it refuses
with `no_leader` or `behind`, on which clients and routers already move. Its message quotes the denial. A login that has ended needs no confirmation,
since a password hash never returns. A router repeats a refused login on the node that it moves to, and ranks a node that stays behind as cut off.
That still failed a takeover: the pool without a login probes only its node, so a near node that was cut off won every race and got the logins. It no longer may.

Refusing only once the leader has been silent for a second would cost nothing, but leaves that second, and misses a node whose control messages alone stall.
Teaching each client to distrust denials would not help stock libraries.

**Cost.** A denial takes a round trip to the leader and its confirmation by a majority. Anybody can cause one, so a node has one such query at a time, which
all denials share. Without a leader, a wrong password is `REFUSED` after up to 2.5 s, and the Go client repeats it until its `RetryTimeout`.

**Tests.** `TestOutdatedNodeDeniesNothing`, which runs every command, and `TestRouterKeepsALoginThatOnlyAnOutdatedNodeRejects`, in `tests/outdated`;
`TestNodeThatIsCutOffWinsNoRace` in `internal/router`.
