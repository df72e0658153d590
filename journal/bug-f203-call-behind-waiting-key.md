# F203: in the Go client, a call that waits for a key delays the later calls of its connection

**Open.** No answer is wrong, and no write is lost.

**Found by** a model-written test of reads. With one replica paused, an `all` write waited, and so did a `majority` write and a `GET` of its key. An unrelated `majority` write and a `STALE` read then took 1.9 s instead of 2 ms.

**Cause.** A connection's replies are in order, and the client has one connection for reads and one for each scope.

**Options.** None was built.

| Option | Problem |
|---|---|
| Open another connection when the oldest call is overdue | An overloaded node then gets more connections (F69), and the calls already sent still wait |
| Send a call on its own connection if the client has a pending write of its key | It misses the waiting writes of other clients |
| Replies out of order | It is the full fix, and needs a new protocol in the client, nodes and routers |

**Test.** `TestKnownBugF203WriteOfAWaitingKeyDelaysOtherKeysOfItsScope` in `client`.
