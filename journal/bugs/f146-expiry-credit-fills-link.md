# F146: a mass expiry did not yield to writes that have a TTL

**Found by** a model-written test of the fix of [F138](f138-expiry-falls-behind.md), which brought it back. 0.3.0 has it as [F57](f57-internal-writes-on-slow-links.md).

**How it showed.** On links of 2 MB/s, 44% of the clients' writes failed during the expiry of 30 MB, if those writes had a TTL themselves.

**Cause.** A scan could always delete as many bytes as clients had given a TTL since the last one, because the links had just carried as much. But that size was counted before compression, and a link that carries the writes need not carry them twice.

**Fix.** That allowance is deleted, and the sizer limits every scan. It tells a longer path from a full link by experiment: the smallest batch follows each delayed one, and the delay is the difference of the two. So a longer path costs one scan, and no restart from 16 KiB.

**Cost.** Where commit latency varies by more than the sizer's target of 100 ms, some of the variation is still charged to the batch. In the simulator, with 400 kB/s of expiring rows and three runs each, the backlog reached 0 s with a variation of 100 ms, 1 s with 200 ms, and 4 s with 400 ms, and then fell again.

**Tests.** `TestMassExpiryYieldsToWritesThatHaveATTL` and `TestExpiryKeepsUpWhenCommitsBecomeSlower` (simulator).
