# F209: an HTTPS attempt committed after its resend was refused and its connection closed

**Found by** a model-written test of the second fix of [F25](f25-held-attempt.md).

**How it showed.** A request waited in a paused node, its resend was `REFUSED`, and the client closed the first connection with `close_notify`. 34 of 4,262 such attempts committed.

**Cause.** The kernel dates only the last bytes, which were the alert. The leader deferred the write, but the gateway could not ask whether an HTTP client had closed, and its renewal raced with the end of the request's context.

**Fix.** The gateway asks the socket, as it does for RESP. 0 of 2,400 attempts then committed.

**Test.** `TestHTTPStreamSeesThatItsClientHasClosed` in `internal/frontend/clientlistener`.

Since [F219](f219-throttled-router.md), later bytes date no request, also on a connection that stays open.
