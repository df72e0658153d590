# F1322: a request could still wait 9 s for a leader

It is the rest of [F1250](f1250-wait-for-a-leader-starts-twice.md).

**Found by** a model-written test on real processes.

**How it showed.** All data nodes were killed, with 700 closed-loop writers and 100 clients that sent `POSITION` at one router. 405 replies took over 5.2 s, and the slowest 9.0 s. Without `POSITION` the slowest took 4.5 s.

**Cause.** The gateway expired only the front of its queue of small calls. Since the timeout includes the wait for credit, that queue is not sorted by age: a probe, the write after a read, or another user's call can enter it before an older call.
An abandoned call likewise stayed behind any call that was not.

**Fix.** The gateway scans that queue every 10 ms, as it does its other queues. Sorting it would undo the order in which calls pass.

**Cost.** That scan, of at most the users' windows.

**Test.** `TestCallEndsBehindAYoungerCall` in `internal/gateway`.
