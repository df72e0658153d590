# F182: a TLS pipeline in a paused router committed a write after its resend was aborted

**Found by** a model-written test of the second fix of [F25](f25-held-attempt.md).

**How it showed.** 42 writes waited on a paused router's TLS connection. The resend of the 41st was `ABORTED`, the router resumed, and that write committed.

**Cause.** A read that did not fill the connection's buffer was taken to have emptied the socket. TLS reads into a smaller buffer of its own, so the later commands seemed to have arrived after the pause.

**Fix.** The socket counts as emptied only after a short read of the socket itself. And a command counts as the last input only if TLS can hold no further record.

**Test.** `TestLowerBoundOfAFullSocketAdvancesAndPrecedesItsInput` in `internal/frontend/arrival` covers the socket, since [F219](f219-throttled-router.md) moved that code. No Go test pauses a TLS router.
