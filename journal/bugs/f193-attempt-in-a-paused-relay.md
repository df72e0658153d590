# F193: a write that waited in a former router's relay committed after its resend was aborted

**Found by** a model-written test of the second fix of [F25](f25-held-attempt.md).

**How it showed.** After a takeover, the former process was paused with a TLS connection's write unread. The resend was `ABORTED`, and the write committed when that process resumed.

**Cause.** The successor assumed that input cannot have waited while it was itself running.

**Fix.** A relayed write counts from the connection's previous read, within the present epoch. That missed pipelines, and [F200](f200-pipeline-in-a-relay.md) replaced it.

**Cost.** A retry on such a connection gets `UNKNOWN` once, if its request failed on another connection since this one was last used.

**Test.** `TestWriteFromARelayWithoutMarksMayHaveWaitedSinceTheTakeover` in `internal/gateway`.
