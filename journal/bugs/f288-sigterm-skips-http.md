# F288: on SIGTERM a node did not wait for the HTTP requests that it had read

**Found by** a model-written test of F284's fix. 0.3.0 has the bug too.

**How it showed.** A write waited 300 ms for its degrade step when its replica got SIGTERM. Over RESP it got its receipt, and over HTTP `UNKNOWN` after 0.1 s, in 3 of 3 trials each.

**Cause.** `DrainClients` waited only for RESP connections.

**Fix.** An HTTP request under `/v1/` counts from the end of its body until its reply is flushed, and `DrainClients` waits for those too, within the same 3 s.
Once the drain has started, a new request is refused with `closing`, and feed reads and administrative operations are cancelled, as over RESP.
Idle connections, incomplete bodies, the monitoring paths and the node's own calls do not count. A router serves only monitoring over HTTP, and is unchanged.

**Cost.** Two uses of a mutex for each request; not measured. A stopping node no longer answers `/v1/status` during its handover.

**Tests.** `TestDrainWaitsForTheReplyToARequestAndRefusesNewOnes` and `TestDrainWaitsForNoBlockedFeedReadAndNoIncompleteBody` in `internal/frontend/httpapi`.
