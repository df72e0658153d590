# F217: a held attempt committed after its resend failed, if its client then began a TLS shutdown

**Found by** a model-written test of the fixes of [F208](f208-late-accept.md) and [F209](f209-https-close-notify.md).

**How it showed.** A write waited in a paused node or router, and its resend failed. The client sent `close_notify` and waited for the peer's before its FIN, as Python's `asyncio` does. The write committed in 100 of 100 attempts on a node.
It did so too when only the first part of the next TLS record followed it.

**Cause.** The kernel dates only the last byte. The write ended the plain text and the socket was empty, so it got the time of the alert or of the partial record. The gateway renewed it, because only a FIN counted as a close.

**First fix, for RESP.** The socket followed the record headers, and an `io.EOF` from TLS counts as a close. That missed a complete record without plain text, such as a key update.
Over HTTPS, 9 of 1,600 attempts still committed, because `net/http` reads the alert on a goroutine of its own.

**Fix.** That of [F219](f219-throttled-router.md): a write gets the kernel's time only if TLS needed the socket's last byte for it. HTTP now gets its plain text through a wrapper above TLS, which also runs the handshake. 0 of 1,600 HTTPS attempts then committed.

**Cost.** A retry that is followed at once by `close_notify` can get `UNKNOWN`, as one that is followed by a FIN can.

**Tests.** `TestWriteIsNotDatedByLaterBytesThatTLSHasRead` and `TestCloseNotifyWithoutFINClosesThePeer` in `internal/frontend/respserver`, and `httpstream_linux_test.go` in `internal/frontend/clientlistener`.
