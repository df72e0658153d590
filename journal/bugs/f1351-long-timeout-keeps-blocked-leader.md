# F1351: long timeouts kept a leader with a blocked log

**Found by** a model-written test on real processes.

**How it showed.** Clients wrote under `MAJORITY CLUSTER ABORT ON (timeout=30s)`, and the leader's log was blocked. Beside `async` writes, or with groups 50 ms apart, a successor led after 16 s. The guarantee is 5 s.

**Cause.** [Late writes](../failing-leader.md) do not count in those two cases, or before `upgrade finalize`. So the leader waited for a write to fail, and the monitor refuses the first at half of the timeout.

**Fix.** While the majority's index stands still, a write that has met no step for 1 s counts like a failed one. The leader sees that itself, so it needs no report. The successor now led after 2.8 s and 3.3 s.

**Cost and limits.** Until a write fails, the successor must show the rate of the log; see [F1352](f1352-large-write-causes-election.md).
The guarantee had lost its condition: a leader stays while weak scopes serve every write, which `TestStalledLeaderStaysWhileOnlyWeakScopesAreUsed` requires. It now says so.

**Test.** `TestLongTimeoutDoesNotKeepALeaderWithABlockedLog`.
