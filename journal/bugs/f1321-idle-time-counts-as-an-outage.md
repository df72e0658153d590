# F1321: an idle router declared an outage up to 2.5 s early

It came with the fix of [F961](f961-slow-recovery-after-a-full-outage.md), and was in no release.

**Found by** a model-written test on real processes.

**How it showed.** A router was idle for 2.2 s, and the cluster then stalled for 3.2 s. Of 1,000 writes, 984 got `REFUSED` with "none has replied for 4.5s".

**Cause.** An outage counted from the leader's last reply, but an idle router asks for one only every 2.5 s. A process that had just started was in an outage from its first moment.

**Fix.** It counts from the first unanswered batch, the end of a working stream, or the start of the process. Adding the probe interval to the threshold would have delayed the outage of a busy router too.

**Cost.** None under load, where a batch follows each reply.

**Test.** `TestOutageExcludesTheIdleTime` in `internal/gateway`.
