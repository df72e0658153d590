# F584: stalls of 0.2 to 0.3 s every 10 s kept a scope degraded

**Found by** a model-written review of the tests that [one hold for each step](../scope-holds.md) replaced. It was never released.

**How it showed.** A random replica stalls for 150 to 300 ms every 10 s. In three minutes the stalls add up to 4 s, and `strict` is degraded for 103 s. Under the former rule it was degraded for less than the stalls' time.
`TestLongStallsOfDifferentReplicasCauseNoHold` required that. Its successor drew stalls of only 120 to 210 ms.

**Cause.** The allowance of 0.2 s refills in 10 s, so a stall above that is a fault. The third fault holds the step for 30 s, and later ones renew the hold.

**Fix.** Each replica has its own allowance of 0.35 s plus 5% of the time, and its own hold. [The second design](../scope-holds.md#the-second-design-a-hold-for-each-replica) has the measurements.
The former test also had a stall every 2 s. That case was [F731](f731-frequent-stalls-hold-a-scope.md).

**Tests.** `TestLongStallsOfDifferentReplicasCauseNoHold` and `TestStallsAtRandomTimesCostUnderTwoPoints` (`internal/engine/monitor`).
