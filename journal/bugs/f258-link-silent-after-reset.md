# F258: a connection that failed right after its handshake silenced the link for good

**Found by** a model-written test of the fix for [F250](f250-damaged-removed-machine.md), on real processes. Release 0.3.0 has it too.

**How it showed.** A proxy reset the leader's connections to a replica just after the handshake, for 1 s. The replica then received nothing from it for the 80 s that were observed, and `ALL` writes were refused. A process that exited at that moment did the same.

**Cause.** A lost wakeup. The link's goroutine took the queue's only wakeup, and its first write failed before it had taken the messages. Only a push to an empty queue sends another.

**Fix.** After a failed connection, the link tries again if it has queued messages, as it did for unacknowledged ones.

**Cost.** None.

**Test.** `TestLinkRedialsAfterResetsThatFollowTheHandshake` in `internal/transport`.
