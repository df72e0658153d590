# F534: with `trust_clocks`, one stopped clock gave wrong answers

**Found by** simulator seeds 700,000,038 and 700,000,049, the first that had the setting. The manual had stated the risk.

**Cause.** Default reads, conditions and weak writes rested on the leader's clock alone, and `STALE` reads on the replica's.

**Fix.** [A lease by two clocks](../two-clock-lease.md). The tests are in `internal/verify/sim/cases_two_clock_lease_test.go`.
