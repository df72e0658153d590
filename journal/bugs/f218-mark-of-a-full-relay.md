# F218: after a switchover, every write of a full relayed TLS connection got UNKNOWN

**Found by** a model-written test of the fix of [F200](f200-pipeline-in-a-relay.md), which caused it.

**How it showed.** After a takeover, a loader kept its TLS connection full. Another client's write was `ABORTED`, and a switchover followed 12 s later. The loader then got `UNKNOWN` until its socket drained: 19,543 to 452,561 writes in three runs.

**Cause.** The relay advanced its mark only while the socket pair was empty, and only to the last time at which the TCP socket was empty. Under back pressure, new writes therefore looked as old as the load, and older than the former leader's refusal.

**Fix.** Both queues advance by byte offsets. The relay notes a time and the offset beyond which all bytes arrived after it, and uses that time once the reader has reached the offset.
For the pair, the kernel reports the memory of the unread writes, which is at least their size. So the mark still precedes every unread byte. It lags by up to twice the wait in each queue.

Limiting a mark to the present epoch would have been simpler, but would let a held write pass a former leader's refusal again.

**Cost.** One more system call for each read of a relay that fills its buffer; not measured.

**Test.** `TestMarkOfAFullRelayAdvancesAndPrecedesTheUnreadInput` in `internal/frontend/respserver`. In one run with the fix, the loader got 327,815 receipts and no error.
