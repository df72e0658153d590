# F1181: a write was resent after a later transaction on its key had conflicted

**Found by** simulator seed 2100101858, in the check of a pipeline's order.

**How it showed.** A connection pipelined a put of `k1`, and then a transaction that also deleted `k1`. The transaction conflicted on another key. The put was aborted and its reply was lost, so the gateway resent it, and it committed three seconds after that conflict.
No row was wrong, but a command is not to be resent after a later one of its connection on the same key.

**Cause.** The order check counted only the keys that a conflicted transaction reads, and an unconditional put or delete reads none.

**Fix.** It counts all of that transaction's keys. An exemption in the oracle was rejected, since the promise names the keys and not their use.

**Cost.** Such a write now ends in `UNKNOWN`.

**Test.** `TestWriteIsNotResentAfterALaterConflictThatNamesItsKey`.
