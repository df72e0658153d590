# F219: a write in a throttled router committed after its resend failed

**Found by** a model-written test of the fix of [F208](f208-late-accept.md).

**How it showed.** 900 connections each sent a booking to a paused router, and all resends failed. The router then ran for about 1 ms in each 220 ms, 14 times, while each client sent a `PING` every 220 ms.
In 3 of 8 rounds, 8, 13 and 73 bookings committed. With a single resume, 0 of 4,500 did.

**Cause.** The last read of an idle socket is too old to date a pipelined write. So the gateway assumed that a running process reads all its sockets, and raised the arrival to one of its own samples.
Each case in which that is false had got an exception: a relay, the accept backlog, a moved connection, a late read, a new gateway. The exceptions in turn ignored former leaders' refusals.

**Fix.** The assumption and its exceptions are gone. Package `frontend/arrival` dates RESP and HTTP, with and without TLS, by two rules:

| The write | Its arrival |
|---|---|
| Provably contains the socket's last byte | The kernel's time of that byte |
| Any other | The last time at which the kernel provably had not received its end: a read that emptied the socket, a checkpoint in a full one, or a poll |

The poll is new. Every 50 ms, one `epoll_wait` on a set of all client sockets returns those with input. All others were empty when the call began, however slow their readers are.
The proof for the first rule is that the last byte of each read is returned separately: `crypto/tls` and `net/http` ask for it only if the record or request needs it.
This also fixes the remainder of [F217](f217-tls-shutdown.md), and two of [F25](f25-held-attempt.md): an HTTP pipeline, and a router's first login across a failover. It replaces the parser of TLS record headers, and the relay's reads of idle sockets.

| Option | Why not |
|---|---|
| Count from the socket's last read | Each pipelined retry on a connection that was idle since the failure would get `UNKNOWN`, and so would first attempts after a restart of the members |
| Only the second rule | A prompt retry on an idle connection would get `UNKNOWN` |
| `SO_TIMESTAMP` | TCP merges queued segments, and keeps the later time |
| Count the segments in `TCP_INFO` | A system call for every read, and a retry of two segments would not be dated exactly |
| Date HTTP below TLS | There, the read with which `net/http` detects a close looks like one that a request needs |

**Cost.** 20 wakeups a second for RESP and for HTTP while they have connections, an epoll entry for each connection, and two system calls for each HTTP request.
At 40,000 writes/s on 6,000 RESP connections, three alternated runs had a p50 of 7.6, 7.2 and 7.1 ms at 021b54b3, against 9.7 (with 2% steal), 7.4 and 7.1 at 8cf68c99. Each router took 1.4 to 1.5 cores in both. HTTP was not measured.
A retry gets `UNKNOWN` once if further input follows it and it arrives on another, already open connection within 50 ms of the failure; that window was 750 ms.
So can a lone HTTPS retry that exactly fills the read buffer, such as one of 4,095 bytes, and an HTTP retry with a trailing CRLF.
On real processes with TLS, the first case hit 42 of 75 immediate pipelined retries on an idle connection, and 0 of 24 after 100 ms. All 450 single retries over RESP and HTTPS committed, on the same, a new or an idle connection.

**Tests.** `TestPipelinedWriteCountsFromTheLastPollThatFoundItsSocketEmpty` and `TestStartedConnectionIsWatchedUntilItCloses` in `internal/frontend/respserver`, `TestSamplesDoNotAdvanceTheArrivalOfAWrite` in `internal/gateway`, and those of `internal/frontend/arrival`.
With the fix, 0 of 4,500 bookings committed in the throttled router. Bulk loads across a switchover, a chain of takeovers, and a rolling upgrade got only receipts.
