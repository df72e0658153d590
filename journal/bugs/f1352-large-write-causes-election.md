# F1352: one large write on equal links caused an election

**Found by** a model-written test on real processes, before the release. 0.5.0 did not have it.

**How it showed.** All links carried 1 MB/s, and a client sent one transaction of 2.7 MB with a timeout of 30 s. The leader resigned after 1.7 s, and the write took 13.7 s instead of 5.5 s.

**Cause.** No replica confirms anything while a frame travels, so the log counted as blocked, and a successor had to pass only small probes. Under [the rules for a failing leader](../failing-leader.md), the one late write sufficed.

**Fix.** Until a write fails, the successor must also carry the peak rate of the log. Equal links do not, and the write took 5.2 s without an election.
Reports of a frame's partial progress would tell the two cases apart exactly. They need a change of the transport, and were not built.

**Cost and limits.** If no successor carries that rate, a leader whose log is really blocked stays until a write fails.
Large writes that exceed their timeouts on such links still cause elections, as in 0.5.0: two in 25 s with values of 900 kB, one a second, and the default timeout.

**Test.** `TestLargeWriteOnEqualLinksCausesNoElection`, and `TestKnownBugF1352LargeWriteThatTimesOutCausesAnElection` for the rest.
