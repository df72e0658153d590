# F200: a pipelined write that waited in a takeover's relay committed after its resend was refused

**Found by** a model-written test of the fix of [F193](f193-attempt-in-a-paused-relay.md).

**How it showed.** After a takeover, either router was paused while a TLS connection sent 200 writes and a booking. The booking's resend was `REFUSED`, the router resumed, and the booking committed.

**Cause.** The successor dated a relayed write from its last read that emptied the socket pair. That is empty whenever the successor catches up with the relay, whatever waits in the relay's TCP socket.

**Fix.** The relay dates its own input, from the last system call that found its TCP socket empty. It stores that time in shared memory, only while the pair is empty, and the successor loads it before each read.
Every time is now taken before its system call, so a pause at any instruction makes input look older, never newer. A [poll](f219-throttled-router.md) of idle sockets keeps the time recent enough to apply a former leader's refusals too.
[F218](f218-mark-of-a-full-relay.md) later made the mark advance under back pressure too. The mark follows its connection through later takeovers. A plain connection's time moves with it as well.

A relay of release 0.3.0 has no mark, and a successor of that release drops it. All input of such a connection counts from the takeover. When that refuses a write, the connection closes after its replies, so that the retry gets a direct one.

| Option | Why not |
|---|---|
| Times as frames on the pair | The pair can move on to a router of 0.3.0 |
| Give the successor a duplicate of the TCP socket | It does not show what TLS and the relay's buffer hold, and takes a descriptor for each connection |
| Count from the takeover for every relay | After 131,072 failed attempts in an epoch, first attempts could fail too |
| Apply former leaders' refusals to a relay without marks | Every member restarts in an upgrade, so each such connection would get `UNKNOWN` |

**Cost.** Not measured: three system calls for each chunk that a relay passes on, one for each read of its successor, and a clock reading for every read of a client's socket.
A retry on a relayed connection can get `UNKNOWN` once within 50 ms of a failure on another connection.

**Tests.** `tests/cli/takeover_attempts_linux_test.go`.

**Left open in 0.4.0.** A former leader's refusal did not apply to a wait in a relay without marks. In 0.5.0, [final errors](../final-errors.md) replace the marks.
