# F1143: A flood of reads with `FIELDS` caused an election

**Open in part;** see "What remains".

**Found by** a model-written test of the fix for [F945](f945-unread-fields-exceed-memory.md), whose own runs had used a lease of 2 s.

**How it showed.** With the default lease and four threads, one reader's 2,000 connections each sent 16 `GET`s with 64 nested pointers. The leader was replaced in 3 of 5 runs, and in none of 6 without `FIELDS`.
Another user's small writes all succeeded, within 0.81 s. The machine was busy, but that does not explain it: under seven floods, a replaced leader had run for 28 s and waited 2 s for a CPU.

**Cause.** Each connection's reader built the whole projection only to check its syntax. That was half of the leader's CPU time, and its heartbeats waited behind thousands of runnable readers.

**Fix.** The check no longer splits the pointers. That load then caused no election in 10 runs.

**What remains.** Nothing bounds the number of runnable readers, so other floods can still outlast a lease. 5,000 incomplete HTTP headers did in 1 of 4 runs.
Seven floods at once changed the leader in 1 of 10 runs after the fix, while the machine's disk was also full. Turns for all readers were not built, because they would be on the path of every small request.
No deterministic test shows the remainder, which depends on the Go scheduler. The simulator has no readers, and pausing its control loop would show only that a lease expires.

A flooded leader may also [hand over](../leader-placement.md), as designed. One had a delay of 38 ms against a candidate's 1.3 ms, while it waited 15% of its running time for a CPU.

**Test.** `TestCheckOfFieldsBuildsNoProjection` in `service`.
