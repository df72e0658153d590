# F1140: Long TLS handshake messages killed a node or a router, without a login

**Found by** a model-written test of the fix for [F948](f948-idle-http-connections-exhaust-memory.md).

**How it showed.** 1,500 connections each sent a ClientHello, and then all but one byte of a Certificate message of 256 KiB. That killed a node or a router of 400 MiB.

**Cause.** `crypto/tls` buffers such a message before it checks whether it has asked for one. A connection is charged 48 KiB for TLS.
Its source shows the same buffer after the handshake, and on the peer address. Neither was tried.

**Fix.** TLS 1.3 encrypts the message, so its only sign is input that yields no plaintext.

| Listener | Bound | Why |
|---|---|---|
| RESP and peers | `tlsinput.Conn` ends a connection after 32 KiB of such input | It sees both sides of TLS, so it is exact. A polled socket cannot wait for a charge |
| HTTP | Input beyond 40 KiB is charged to the pool of [F1070](f1070-incomplete-http-headers-exceed-memory.md), until the server has a header or more of a body | `net/http` needs the `*tls.Conn` itself. It also discards unread bodies unobserved, so a limit would close valid connections |

A limit on the handshake alone would leave the same buffer to an established connection. A charge of the worst case for each connection would admit a tenth as many.

**Cost.** A client's handshake with its certificates must fit 32 KiB, together with its first record. A read of a TLS socket takes at most 32 KiB, or 20 KiB for HTTP. The effect on throughput was not measured.

**Tests.** `TestLongHandshakeMessageEndsAtTheLimit` in `tlsinput`, and `TestTLSInputIsChargedUntilTheServerGetsIt` in `clientlistener`.
