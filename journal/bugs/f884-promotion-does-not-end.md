# F884: a promotion does not end after a failover

**Open, and not diagnosed.** No check of safety had failed when the run ended, but the checks of its whole history did not run.

**Found by** simulator seed 1010268758, with two data nodes and a witness. It also fails before the fix of [F780](f780-added-node-counts-while-it-lags.md), so that lag limit is not the cause.

**How it shows.** A read replica is being promoted when a failover records a possible loss. It stops and starts again, becomes a voter, and is still being added 40 s after every fault has ended. The cluster has a leader meanwhile.

**Test.** `TestKnownBugF883AndF884SeedsDoNotRecover`.
