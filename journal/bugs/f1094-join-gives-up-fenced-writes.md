# F1094: `recover --join` gave up a former leader's fenced writes without a word

**Found by** a model-written test.

**How it showed.** A leader that had never learned of its failover was accepted, and then set its acknowledged writes aside. With the same writes in an orphan log, it was refused.

**Cause.** The token had only the end of the old log. A log that ends in an earlier epoch, at a lower index, looked like a prefix of that.

**Fix.** The token also has the start of each unacknowledged loss record of an earlier epoch. A log that ends beyond one is refused. Refusing every log of an earlier epoch would have made each lagging survivor rebuild.
The error no longer advises a recovery from that directory alone, which would lose the later epochs.

**Cost.** One more position in the token for each such record.

**Test.** `TestFormerLeaderWithAnUnmergedWriteDoesNotJoin`.
