# F1143: A flood of reads with `FIELDS` caused an election

**Open in part;** see "What remains".

**Found by** a model-written test of the fix for [F945](f945-unread-fields-exceed-memory.md), whose own runs had used a lease of 2 s.

**How it showed.** With the default lease and four threads, one reader's 2,000 connections each sent 16 `GET`s with 64 nested pointers. The leader was replaced in 3 of 5 runs, and in none of 6 without `FIELDS`.
Another user's small writes all succeeded, within 0.81 s. The machine was busy, but that does not explain it: under seven floods, a replaced leader had run for 28 s and waited 2 s for a CPU.

**Cause.** Each connection's reader built the whole projection only to check its syntax. That was half of the leader's CPU time, and its heartbeats waited behind thousands of runnable readers.

**Fix.** The check no longer splits the pointers. That load then caused no election in 10 runs.

**A saturated leader.** Nine nodes with 0.3 cores each lost a lease in the same way, and a successor would stall as well. So a leader that has no CPU time left asks the members, in its heartbeats, to suspect it only after eight times its longest recent delay, up to 1.5 s.
Its lease is unchanged, so that only delays a failover: such a leader's crash takes up to 1.5 s to notice. It needs cluster version 6. The flood of headers then caused no election in 4 runs, but neither did it in 4 runs without the change.

**What remains.** That needs half a second of saturation and one shorter stall first. Nothing bounds the number of runnable readers, so a sudden flood can still outlast a lease. Before that change, 5,000 incomplete HTTP headers did in 1 of 4 runs.
Seven floods at once changed the leader in 1 of 10 runs after the fix, while the machine's disk was also full. Turns for all readers were not built, because they would be on the path of every small request.
No deterministic test shows the remainder, which depends on the Go scheduler. The simulator has no readers, and pausing its control loop would show only that a lease expires.

A flooded leader may also [hand over](../failing-leader.md) for its delay, unless it has no CPU time left. One had a delay of 38 ms against a candidate's 1.3 ms, while it waited 15% of its running time for a CPU.

**Test.** `TestCheckOfFieldsBuildsNoProjection` in `service`, and `TestStallsOfASaturatedLeaderCauseNoElection` in `control`.
