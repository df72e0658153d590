# F268: HTTP's `UNKNOWN` named no ID if the node had begun to read the body

**Found by** a model's reading of the HTTP handler, and reproduced against a mock leader.

**How it showed.** A write that the input budget or the connection limit refused got an `UNKNOWN` without its ID. A write without an ID got that `UNKNOWN` too, instead of `REFUSED`.

**Cause.** The search for the ID ran after the body had been read and dropped.

**Fix.** The search reads the buffered part, releases its share of the budget, and continues in the unread part.

**Cost.** Such a body is scanned instead of discarded, at the same pace; not measured.

**Not changed.** A RESP command that the input budget drops gets `UNKNOWN` without an ID, and its connection closes. The ID follows the value, so it has not arrived.

**Tests.** `TestRefusalForTheInputBudgetFindsTheRequestID` and `TestRefusalForTheConnectionLimitFindsTheRequestID` in `internal/frontend/httpapi`.
