# F733: the first hold lasted 1 s, whatever the interval of the stalls

It was never released.

**Found by** [a model-written review](../checks-0.5.0-monitor.md) of tests whose limits had been raised.

**How it showed.** Four distant stalls of 400 ms degraded a scope for 5.5 s, and a stall of 300 ms every 2 s caused five transitions. 0.4.0 had under 1.6 s, and at most four.

**Cause.** One second is too long for a stall that does not recur, and too short for one that recurs after 2 s.

**Fix.** A single stall that exceeds only its replica's allowance is recorded as a fault, but holds nothing. If several stalls exceed it together, the hold is 1 s plus the time between the last two.
Faults within 1 s of each other still count as one. The two cases now give 1.5 s and three transitions.

**Tests.** `TestTwoDistantStallsOfOneReplicaCauseNoHold`, `TestRecurringStallsOfTheSameReplicasCauseFewTransitions` and `TestStallsWithinTheFirstHoldCountAsOneFault` (`internal/engine/monitor`).
