# F434: large requests of closed loops had no common limit

**Found by** running three nodes in control groups of 400 MiB under 900 connections that put values of 1 MB. The kernel killed all three. 0.4.0 was not run.

**Cause.** The overload controller refused only open loops at `MaxBytes`, and paused closed ones. A pause bounds a connection's second request, not its first.
Each connection's request was copied, and then waited in the controller's queue, ahead of the gateway's budget. A heap profile had 120 MB of such copies under a budget of 32 MiB.

**Fix.** A closed loop is refused too once the size of the waiting requests alone reaches `MaxBytes`. Refusing it at the same backlog as an open loop was tried first,
and broke the promise that a pipelining client with small requests is only ever paused.

**Test.** `TestClosedLoopsWithOneLargeRequestEachStayWithinMaxBytes` in `overload`.
