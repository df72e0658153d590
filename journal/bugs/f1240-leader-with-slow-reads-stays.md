# F1240: a leader whose reads alone are slow stays

**Open.** It causes late and refused writes, and no loss or wrong answer.

**Found by** a model-written review of [the rules for a failing leader](../failing-leader.md), and shown in the simulator.

**How it shows.** The leader's workers cannot read the rows that writes need, while its log and its store take writes in time. No write commits, and it stays.

**Cause.** Its writes count as failing, but no replica is shown to do better: replicas do not make those reads.

**Why it is not fixed.** A replica would have to measure its reads at the leader's rate. An idle disk answers a single probe faster than an equal, busy one, which is the mistake of [F136](f136-needless-handover.md). That was not built. A disk that is also slow to write is covered.

**Test.** `TestKnownBugF1240LeaderWhoseReadsAloneAreSlowStays`.
