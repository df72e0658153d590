# F217: a held attempt committed after its resend failed, if its client then began a TLS shutdown

**Found by** a model-written test of the fixes of [F208](bug-f208-late-accept.md) and [F209](bug-f209-https-close-notify.md).

**How it showed.** A write waited in a paused node or router, and its resend failed. The client sent `close_notify` and waited for the peer's before its FIN, as Python's `asyncio` does. The write committed in 100 of 100 attempts on a node.
It did so too when only the first part of the next TLS record followed it.

**Cause.** The kernel dates only the last byte. The write ended the plain text and the socket was empty, so it got the time of the alert or of the partial record. The gateway renewed it, because only a FIN counted as a close.

**Fix, for RESP.** A write is not the last input if its read ended in an error or inside a TLS record. `crypto/tls` does not tell the latter, so the socket follows the record headers. An `io.EOF` from TLS counts as a close.

**Cost.** One header is parsed for each TLS record; not measured. A retry that is followed at once by `close_notify` can get `UNKNOWN`, as one that is followed by a FIN can.

**Tests.** `TestWriteIsNotDatedByLaterBytesThatTLSHasRead` and `TestCloseNotifyWithoutFINClosesThePeer` in `internal/frontend/respserver`.

**Still open.** Over HTTPS, F209's race remains with such a shutdown: 9 of 1,600 attempts committed, and 0 of 500 with the FIN. `net/http` reads the alert on a goroutine of its own, so the gateway cannot ask TLS. No fix was tried.
`TestKnownBugF217HTTPSWriteMissesACloseNotifyWithoutFIN` shows the missed close. By the code, a complete record without plain text, such as a key update, also still dates the RESP write before it; that was not reproduced.
