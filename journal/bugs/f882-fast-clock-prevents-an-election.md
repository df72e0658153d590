# F882: one very fast clock prevents an election over slow links

It was an outage, and lost no write.

**Found by** the trace of [F881](f881-group-check-before-a-failover.md).

**How it shows.** The groups are a round trip of 30 ms apart, and the controller and the leader restart. A node whose monotonic clock runs 20 times too fast becomes the controller about every 400 ms, and commits nothing.
No leader was elected in 20 s, in 4 of 4 simulated runs on four and nine data nodes. With a clock 4 times too fast, the election took 351 to 380 ms. It completes once the clock is corrected.

**Cause.** That node's election timeout ends first, so it wins each election. Its `quorumCheckTicks` then pass before a majority can reply, so it steps down.

**Fix.** A controller that steps down without having committed anything doubles the wait before its next campaign, up to 256 times, so another node wins. A leader then served after 2.6 s at 20 times the speed, and after 3.8 s at 100 times.

**Cost.** A node with a correct clock that is cut off just after its election campaigns 0.3 s later, and longer if that repeats. Any heartbeat or vote ends the wait.

**Test.** `TestFastClockPreventsNoElectionOverSlowLinks` in the simulator.
