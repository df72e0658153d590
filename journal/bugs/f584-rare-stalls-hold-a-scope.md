# F584: stalls of 0.2 to 0.3 s every 10 s keep a scope degraded

**Found by** a model-written review of the tests that [one hold for each step](../scope-holds.md) replaced. It was never released.

**How it shows.** A random replica stalls for 150 to 300 ms every 10 s. In three minutes the stalls add up to 4 s, and `strict` is degraded for 103 s. Under the former rule it was degraded for less than the stalls' time.
`TestLongStallsOfDifferentReplicasCauseNoHold` required that. Its successor, `TestRareShortStallsCauseNoHold`, draws stalls of only 120 to 210 ms.

**Cause.** The allowance of 0.2 s refills in 10 s, so a stall above that is a fault. The third fault holds the step for 30 s, and later ones renew the hold.

**Why it is open.** The hold trades those receipts for fewer transitions, 7 a minute instead of 18, and the guide says so. But this pattern loses most of its strict receipts and still misses the target of 4 transitions.
A larger allowance was not tried. It would probably delay the hold for stalls that recur every 2 s, which already cause 5 transitions.
The former test also had a stall every 2 s. That case contradicts the fix of [F313](f313-scope-flaps-under-loss.md), and is not restored.

**Test.** `TestKnownBugF584LongStallsOfDifferentReplicasCauseAHold` (`internal/engine/monitor`).
