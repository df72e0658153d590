# F166: an attempt that waited inside TLS outlived its ID

**Found by** a model-written test of the fix of [F20](f20-attempt-outlives-id.md).

**How it showed.** An `ADD` waited 10 s behind a blocked pipeline on a router's TLS connection, with a retention of 3 s. Its resend committed, and then it did too.

**Causes.** The input's age advanced once the ciphertext up to a mark had been read, but TLS reads ahead, and still held old commands. And after a takeover, the successor sees only what the former router's relay has passed on.

**Fix.** The mark advances only when TLS holds no complete record. The relay tracks the age of its own input, and ends the input instead of passing on bytes that are older than HTTP's limit: 15 s, or a quarter of a shorter retention.

Keeping the successor's mark until the relay's socket is empty was rejected: it is empty whenever the relay is slow, and never under a steady load.

**Cost.** A TLS connection that has moved in a takeover closes once its input has waited that long behind a full socket. A relay of release 0.3.0 has no such limit.

**Tests.** `TestWriteThatWaitedInsideTLSDoesNotRun` in `internal/frontend/respserver`, and `TestRelayEndsInputThatTheSuccessorLeavesUnread` in `internal/router/takeover`.
