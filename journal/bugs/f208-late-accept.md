# F208: a pipelined write committed after its resend failed, if its connection was accepted late

**Found by** a model-written test of the fix of [F183](f183-attempt-in-accept-backlog.md).

**How it showed.** Clients connected to a paused router, and sent a booking and a `PING`. Their resends failed. The router accepted them over 0.5 s after it had resumed, and the bookings committed.

**Cause.** The gateway assumes that no input has waited since before its own recent sample, when the process was reading its sockets. It was not reading those in the accept backlog.

**Fix.** The bytes that a connection holds when it is accepted count from its establishment, whatever the samples. Those of a connection that moves in a takeover count from the predecessor's last read. That costs one system call for each connection.

**Test.** `TestPipelinedWriteFromTheAcceptBacklogArrivedBeforeTheAccept` in `internal/frontend/respserver`.

**The same assumption elsewhere.** A throttled process can also take samples while it leaves an accepted socket unread. The fix of [F219](f219-throttled-router.md) removed the assumption.
