# F271: through a router, a logged write got no receipt if its login ended over 10 s before its scope was met

**Found by** a model-written test of the clients. Release 0.3.0 has it too.

**How it showed.** A write under `ALL CLUSTER ABORT ON (timeout=40s)` waited for a paused replica, the user's password changed, and the replica resumed 18 s later.
The router's client got `UNKNOWN` for a committed write, and could not resend it with its old password. A node's client got the receipt.

**Cause.** A node ended a router's link at its first batch 10 s after the revocation. A scope may wait 16 minutes, and the router cannot log in again.

**Fix.** The node counts the requests of the link's stream that have no response, and keeps the link while there are any (`respserver/routerrevocation.go`). No format changes, and the router is unchanged.

| Risk | Answer |
|---|---|
| The revoked user sends new requests, or prolongs the link with them | After the first 10 s the node removes the reads from each batch, and [any other request ends the link](f286-removed-write-gets-no-reply.md). Ending it at a read would lose receipts, because a router resends a waiting read of a snapshot |
| Replies to empty batches show the log's position | The node removes it, as a leader that is not serving does |
| The leader never answers a request that follows a deferral, so the count can stay positive | The link ends 18 minutes after the revocation at the latest. An exact count would need every reply decoded on the leader's loop. A router closes the link itself after its last call |
| Requests are in transit at the revocation, and the last receipt is when the count reaches 0 | The 10 s remain for both |

**Cost.** The node decodes the header of each reply batch for a router; not measured. While its requests wait, a revoked link keeps its stream, and its messages count toward its user's share of the links' budget.

**Tests.** `TestRevokedLink…` in `internal/frontend/respserver`.
