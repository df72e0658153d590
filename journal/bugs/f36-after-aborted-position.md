# F36: `AFTER` succeeded without its aborted write

**Found by** a model-written test of the core.

**How it showed.** `OUTCOME` gave the position of a pending write, which then aborted. `GET ... AFTER` that position returned the old value.

**Cause.** A read compared only indexes. [That was deliberate](../backup-and-recovery.md), because `POSITION` or a feed's cursor can happen to name an aborted entry.

**Fix.** The leader gives `AFTER` the error that it gives `AWAIT`. A replica leaves a read to the leader if it has skipped that entry.
Failing only if the aborted write touched the keys that are read would need that entry from the log.

**Cost.** One lookup in the store for each `AFTER` read on a replica, which was not measured. `AFTER` with a position that is not from a receipt can now get `ABORTED`.

**Test.** `TestAfterFailsIfItsWriteAborts` in the simulator.
