# F1302: a rebuild understated its shortage on a full disk

**Fixed.** It was in no release.

**Found by** a model-written review of the fix of [F963](f963-rebuild-does-not-check-its-space.md), and shown on real processes.

**How it showed.** With 40 MiB free and a reserve of 300 MiB, a node reported the checkpoint's 155 MB as lacking. It deleted its store of 300 MB for that, and then still lacked 74 MB.

**Cause.** The free space above the reserve was clamped at 0.

**Fix.** It is now negative below the reserve, so adding the stated amount resumes the copy. `status` gives that amount instead of "its disk is full". The deletion is [gone too](f1300-rebuild-deletes-confirmed-writes.md).

**Cost.** None.

**Tests.** `TestSurplusIsNegativeBelowTheReserve`, and `TestStatusOfAReplicaBelowItsReserveStatesTheShortage` in the simulator.
