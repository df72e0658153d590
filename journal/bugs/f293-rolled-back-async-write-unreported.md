# F293: a rolled-back `ASYNC` write had no loss record

**Open.** The cause is not established, and no fix was tried. It was not shown on real processes.

**Found by** simulator seed 93329161, checker `loss_record`.

**How it shows.** On four data nodes and a witness, the leader returns as a recent image without a write that only it had stored. The fence lifts without a loss, and no record names the write later.
That resembles F91, but the oracle's excuses for that bug do not cover it.

**Test.** The expected failure `TestKnownBugF293…` runs the seed.
