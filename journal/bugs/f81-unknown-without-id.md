# F81: a starting node's `UNKNOWN` named no ID

**Found by** a model-written checker of clients' histories.

**How it showed.** A node that had not joined yet answered a write of over 2,000 bytes with an `UNKNOWN` without `id=`, and closed the connection.

**Cause.** It applied the limits of a client without a login to every client, so it never parsed the ID. The reply to a write that had waited unread for too long lacked the ID too.

**Fix.** Until it has joined, a server parses commands up to the usual limit. It serves nobody else then, and the input budget bounds the memory. Both replies now name the ID, and are `REFUSED` for a write without one.

**Cost.** None that was measured.

**Tests.** `TestRefusalBeforeTheGatewayDeniesNoResend` and `TestWriteThatWaitedUnreadDoesNotRun` in `internal/frontend/respserver`.
