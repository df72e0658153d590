# F13: a consumer that started at `0:0` skipped trimmed changes

**Found by** two model-written tests, of the clients and of recorded histories. A named consumer at the default start got 1 of 101 changes and no
error, without any fault.

**Cause.** `0:0` means "the oldest retained". The consumer saved it as its cursor, so every call before the first acknowledgement resolved it again.

**Fix.** The creation resolves it, as it does `$`: to the base of the node's log, or else to the first entry of the cluster, which is a catalog and
never a change. A flag for "exactly before index 1" was the other choice. It would have to pass through routers and nodes of 0.3.0, which an ordinary
position does. A `0:0` that release 0.3.0 has saved is read as the first entry too.

**Cost.** Such an old consumer gets `cursor_expired` if the log was ever trimmed, even if that was before its creation: nothing says when it began.

**Test.** `TestConsumerFromTheOldestChangeSkipsNone` in `tests/outdated`.
