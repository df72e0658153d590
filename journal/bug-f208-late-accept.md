# F208: a pipelined write committed after its resend failed, if its connection was accepted late

**Found by** a model-written test of the fix of [F183](bug-f183-attempt-in-accept-backlog.md).

**How it showed.** Clients connected to a paused router, and sent a booking and a `PING`. Their resends failed. The router accepted them over 0.5 s after it had resumed, and the bookings committed.

**Cause.** The gateway assumes that no input has waited since before its own recent sample, when the process was reading its sockets. It was not reading those in the accept backlog.

**Fix.** The bytes that a connection holds when it is accepted count from its establishment, whatever the samples. Those of a connection that moves in a takeover count from the predecessor's last read. That costs one system call for each connection.

**Test.** `TestPipelinedWriteFromTheAcceptBacklogArrivedBeforeTheAccept` in `internal/frontend/respserver`.

**The same assumption elsewhere.** A throttled process can also take samples while it leaves an accepted socket unread. That was not reproduced on real processes.
Now every command is at least as old as the kernel's last byte. If that has waited over 200 ms, the samples do not apply, and the command counts from the last read that emptied the socket, within the present epoch.
`TestPipelinedWriteThatWasReadLate…` shows it. The assumption remains for a socket that is unread for over 400 ms in a running process, and receives more within 200 ms of its read: [F219](bug-f219-throttled-router.md).
Dropping it altogether would give `UNKNOWN` to every pipelined retry on a connection that was idle since the failure.
