# F219: a write in a throttled router commits after its resend failed

**Open.**

**Found by** a model-written test of the fix of [F208](bug-f208-late-accept.md).

**How it shows.** 900 connections each sent a booking to a paused router, and all resends failed. The router then ran for about 1 ms in each 220 ms, 14 times, while each client sent a `PING` every 220 ms.
In 3 of 8 rounds, 8, 13 and 73 bookings committed. With a single resume, 0 of 4,500 did.

**Cause.** The gateway takes samples in those slices while some sockets stay unread. Their last byte is under 200 ms old, so `IsRelayed` is false, and `stampArrivalTime` raises the arrival to a sample from after the refusal.

**Options.** No fix was tried. Counting every pipelined write from the last read of its socket would give `UNKNOWN` to each pipelined retry on a connection that was idle since the failure.
A fix needs a time at which this socket was known to be empty, such as the start of the last poll that did not report it, in place of the gateway's samples.

**Test.** `TestKnownBugF219WriteInAThrottledProcessLooksNewerThanItsRefusal` in `internal/gateway` shows the late arrival time.
