# F882: one very fast clock prevents an election over slow links

**Open.** It is an outage, and loses no write.

**Found by** the trace of [F881](f881-group-check-before-a-failover.md).

**How it shows.** The groups are a round trip of 30 ms apart, and the controller and the leader restart. A node whose monotonic clock runs 20 times too fast becomes the controller about every 400 ms, and commits nothing.
No leader was elected in 20 s, in 4 of 4 simulated runs on four and nine data nodes. With a clock 4 times too fast, the election took 351 to 380 ms. It completes once the clock is corrected.

**Probable cause,** from the trace and the constants. That node's election timeout ends first, so it wins each election. Its `quorumCheckTicks` then pass before a majority can reply, so it steps down.

**Option,** not built: extend the election backoff, which now follows a failed candidacy, to a controller that has committed nothing.

**Test.** The expected failure is `TestKnownBugF882…` in the simulator.
