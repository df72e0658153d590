# F221: a held attempt committed after its resend failed, if a TLS key update followed it

**Found by** a model-written test of the clients.

**How it showed.** A write waited in a paused node, and its resend failed. The client sent a `KeyUpdate`, the node resumed, and the write committed in 3 of 3 runs.

**Cause.** The first fix of [F217](f217-tls-shutdown.md) knew alerts and incomplete records. A complete record without plain text still gave its arrival time to the write before it.

**Fix and cost.** Those of [F219](f219-throttled-router.md): a write gets the time of the socket's last byte only if TLS needed that byte for it.

**Tests.** The case `key update` of `TestWriteIsNotDatedByLaterBytesThatTLSHasRead` in `internal/frontend/respserver`, and of `TestHTTPRequestIsDatedByItsOwnLastByteOnly` in `internal/frontend/clientlistener`.
