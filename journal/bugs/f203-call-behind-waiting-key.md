# F203: in the Go client, a call that waits for a key delays the later calls of its connection

**Partly fixed.** No answer is wrong, and no write is lost.

**Found by** a model-written test of reads. With one replica paused, an `all` write waited, and so did a `majority` write and a `GET` of its key. An unrelated `majority` write and a `STALE` read then took 1.9 s instead of 2 ms.

**Cause.** A connection's replies are in order, and the client had one connection for reads and one for each scope.

**Fix.** The client knows the keys of its own unanswered writes. A linearizable `GET` of such a key, or a write of it under another scope, takes a second connection of its class.

**Cost.** Up to one more connection for reads and for each scope, and a map entry under one mutex for each key of a pending write; not measured.

**Test.** `TestCallOfAKeyWithAWaitingWriteDelaysNoOtherKey` in `client`.

**Still open.** The client cannot know that a key waits for another client's write, and does not compare ranges with its keys. It forgets a write whose context has ended. Calls on a second connection also delay each other.
`TestKnownBugF203WriteOfAWaitingKeyDelaysOtherKeysOfItsScope` shows the first case. None of these options was built:

| Option | Problem |
|---|---|
| Open another connection when the oldest call is overdue | Goroutines in closed loops have all queued behind that call before it is overdue. An overloaded node also gets more connections (F69) |
| Resend the calls behind an overdue one | It doubles the load of an overloaded node |
| Replies out of order | It is the full fix, and needs a new protocol in the client, nodes and routers |
