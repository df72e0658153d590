# F243: `AFTER` succeeded while its write was pending, and that write aborted

**Found by** a model-written history check, on real processes. It is a gap in the fix for [F36](f36-after-aborted-position.md).

**How it showed.** A write waited for a paused replica. A read of another key `AFTER` its position succeeded at once, and the write then aborted.

**Cause.** The read depended only on the newest writes of its own keys. F36's test read the written key.

**Fix.** The read also depends on the write that it names, so it waits for that outcome.

**Cost.** `AFTER` with the position of an undecided write waits for it. A receipt's write has committed, so that use is unchanged.

**Test.** `TestAfterOfAnotherKeyAwaitsItsPendingWrite` in the simulator.
