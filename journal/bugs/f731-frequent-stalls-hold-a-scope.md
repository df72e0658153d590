# F731: stalls of random replicas every 2 s cost most strict receipts

It was never released.

**Found by** [a model-written review](../checks-0.5.0-monitor.md) of a test that had lost this case.

**How it showed.** One of four replicas stalls for 150 to 300 ms every 2 s. In three minutes the stalls add up to 20 s, and `strict` was degraded for 144 s.
That left 19% of the receipts strict, with 43 transitions in them. Timeouts alone leave 90%, with 178.

**Cause.** These stalls take 11% of the time, just over the shared allowance that fixed [F313](f313-scope-flaps-under-loss.md). That allowance also forgot the time without stalls, so a few long ones in a row exceeded it.

**Fix.** [A budget of 15% that saves what it has not spent](../scope-holds.md#the-third-design-a-limit-for-the-scope). Three seeds of such stalls have 89% strict receipts, and the scope has no transition. The receipts change as often as under timeouts alone.

**Test.** `TestLongStallsOfDifferentReplicasCauseNoHold` (`internal/engine/monitor`), with both cases of 0.4.0.
