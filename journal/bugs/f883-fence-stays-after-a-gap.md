# F883: a fence stays after a gap in the orphan logs

**Open, and not diagnosed.** No check of safety had failed when the run ended, but the checks of its whole history did not run.

**Found by** simulator seed 1010248139, with nine data nodes and a witness.

**How it shows.** A table is fenced for `ANY 2 CLUSTER`, and b1's disk has been replaced. Every node runs, and the leader serves. It logs that every orphan log lacks an index, and the fence then stays for 40 s.
The leader may rightly await `declare-lost` for b1, which the simulated operator gives only for a disk that it knows to be awaited and destroyed. That was not established.

**Test.** `TestKnownBugF883AndF884SeedsDoNotRecover`.
