# Requests that grow old in sockets

**Problem.** A paused node's kernel kept a client's request for 400 s. The client had resent it elsewhere, its ID was forgotten, and it
ran again. The gateway [bounds a request's age](request-age.md) from the moment that it is submitted; this entry covers the time before.

| Where it waits | Bound |
|---|---|
| A paused node's sockets, accept backlogs, parsers and HTTP handlers | The gateway reports a gap in contact, and all connections end |
| The client's kernel, during a partition | Keepalives and `TCP_USER_TIMEOUT` close the connection, so the retransmission is reset |
| A socket that backpressure leaves unread | A write that may be too old fails, and the connection closes |
| Behind a blocked HTTP request | An old connection closes after its next reply |

The last three use a quarter of the retention, and at least 15 s.

**The gap.** Closing sockets is not enough: on resuming, readers race with the gateway, and hold commands that they have parsed. So each
connection carries the context of its listener's generation. The gateway's loop cancels it, and checks it before each submission, so the
two cannot race. Reopening the listener would have emptied the backlog too, but another process could take the port meanwhile. The listener
accepts and closes instead, until the kernel has no more.

`ADMIN` bypasses the gateway, so a `table.drop` in a paused node's socket would have run before the gap was known. It now asks the leader first,
twice, because only the second round trip is sure to reveal a gap.

A process's first contact can also be a gap, since its clocks prove nothing. `/readyz` waits for that contact, so a load balancer's clients miss it.

**Backpressure.** Four blocked `CHANGES` stop the reader for 5 minutes, and four more for another 5. A limit on the total time blocked would
end a healthy bulk load, which is blocked nearly always. The reader instead marks the time and the kernel's count of unread bytes: whatever
lies beyond the mark is younger. This costs a system call only on a connection that has blocked.

**Tests.** `tests/protocol` leaves attempts in open, unaccepted and closed connections of a paused and of a frozen node, over RESP and HTTP,
until their IDs are forgotten. With the gap ignored, one run charged a counter twice (78 instead of 89) and the other dropped a table.
The keepalive test drops packets with a socket filter.
