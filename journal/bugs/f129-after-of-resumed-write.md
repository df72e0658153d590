# F129: a replica never served `AFTER p` if the write at p had been suspended

**Found by** a model-written test of the fix of F36, which had caused it.

**How it showed.** Such a read always went to the leader, and was refused without one.

**Cause.** The marker of a skipped entry stays after its resumed copy is applied.

**Fix.** The replica also looks for that copy, as the leader does.

**Cost.** One more point read for such a position.

**Test.** `TestReplicaServesAfterOfAResumedWriteWithoutALeader` (`internal/verify/sim`).
