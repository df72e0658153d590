# F1320: half-closed pipelines were refused after a short stall

It came with the fix of [F961](f961-slow-recovery-after-a-full-outage.md), and was in no release.

**Found by** a model-written test on real processes.

**How it showed.** 20 clients each sent 1,000 writes to a router and closed their sending half at once, while the cluster stalled for 1.5 s. Over 1,100 writes got `REFUSED`, and some `UNKNOWN`, with "the client closed its connection".
A shorter pipeline that ended with `ADMIN` had the same result.

**Cause.** A close counts as a timeout if it comes 50 ms after the last command. A waiting reader measured that from the last command that it had admitted, so its own wait made every close a timeout.

**Fix.** A waiting reader uses only the kernel's time between the last input and the close.
It could also compare its polls, but the first is 100 or 500 ms into the wait, and cannot tell a late command from a late close.

**Cost.** The kernel does not know that time after later output or a TLS `close_notify`, on a Unix socket, or outside Linux. A waiting reader does not report such a close, as in 0.5.0.

**Test.** The two cases with a waiting reader in `TestStalledServerTellsTimeoutsFromHalfCloses`.
