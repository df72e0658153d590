# F967: fixed timeouts failed within the documented round trips

**Found by** a model-written test.

**How it showed.** With TLS and a round trip of 190 ms, `declare-lost` was refused on every node, so an outage could not end. A read replica at 350 ms never joined. With 112 indexes and 30 ms, `index list` and `import` timed out.

**Cause.** A call to a member opens a connection, which takes three round trips with TLS, but had 500 ms or 1 s. `index list` made two sequential reads for each index.

**Fix.** Every timeout in `internal/node` and `internal/node/admin` was compared with the round trips that it spans.

| Wait | Before | Now |
|---|---|---|
| A call: discovery, `init`, `declare-lost`, the outage check of changes, `upgrade`, `verify`, `hot-keys`, `user list`, the history | 0.5 or 1 s | The 3 s of a link's handshake, so every member that can hold a link can answer |
| The probes of `status` | 0.5 s | 1 s and two round trips |
| The leader's status | 1 to 10 s | One round trip more |
| The newest records for `scope advise` | 2 s | Three round trips more |
| A shutdown's wait for a successor; its exchange of the history | 1 s; 250 ms | Eight round trips more; six more |
| `index list` | Two round trips for each index | Two for 512 indexes |

The round trip is the longest that the handshakes of the node's open links have measured, up to 1 s. `status` does not use the full 3 s, because operators repeat it while hosts are silent. Its check for replicas that have just exited keeps 500 ms: after a timeout it asks the leader again. The other timeouts span local work, or at least ten round trips of 230 ms, or are retried.

A run of 26 commands with TLS, 220 ms and 1,020 tables and indexes then showed one more: after a restart, `index create` had not ended after 150 s. A new leader checks the indexes in turn, and for each it waited until its store had the end of the log, which keeps moving. It now waits only for the log up to the last change of the catalog, and the command takes 4 s. `index list` takes 3.1 to 3.6 s there, with its login.

Probes over the open links were rejected: they need a new message, and two replicas may have no link.

**Costs.** Beside a silent member, `status` takes 0.5 s longer, and the commands of the first row up to 2.5 s for each round of calls. A member whose host refuses the connection costs nothing.

**Tests.** `distance_test.go` in `internal/node` and in `internal/node/admin`, and `index_build_test.go` in `internal/engine/txn`. No test covers the waits of a shutdown.
