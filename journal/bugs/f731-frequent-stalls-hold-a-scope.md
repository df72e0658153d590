# F731: stalls of random replicas every 2 s cost most strict receipts

It is open, and causes no loss or wrong answer. 0.4.0 does not have it.

**Found by** [a model-written review](../checks-0.5.0-monitor.md) of a test that had lost this case.

**How it shows.** One of four replicas stalls for 150 to 300 ms every 2 s. In three minutes the stalls add up to 20 s, and `strict` is degraded for 144 s.
That leaves 19% of the receipts strict, with 43 transitions. Timeouts alone leave 90%, with 178.

**Cause.** These stalls take 11% of the time, just over the shared allowance that fixed [F313](f313-scope-flaps-under-loss.md).
Stalls under packet loss differ from them only in their rate, so the limit on transitions requires holds from some rate on. It does not justify this result, which misses that limit too.
[Larger allowances](../scope-holds.md#where-the-targets-conflict) gave five transitions under the recorded loss.

**Test.** `TestKnownBugF731StallsOfDifferentReplicasEveryTwoSecondsCauseHolds` (`internal/engine/monitor`).
