# F71: recurring stalls made a scope flap, and a new leader forgot the holds

**Found by** a model-written test of slow links.

[One hold for each step](../scope-holds.md) has since replaced the holds of each replica that this entry describes.

## Recurring stalls

**How it showed.** A replica that was late for 0.3 s in every 2 s changed a scope 57 times a minute, counted from receipts.

**Cause.** A hold needed 0.6 s of lateness, which decays at half of the rate at which it grows. These stalls never added up.

**Fix.** Each step remembers its last 16 *long stalls* of the last 2 minutes: those that exceed the timeout by 100 ms, the longest grace period. Nodes that stall together count as one.
A replica's second long stall within 13 s earns the hold of 13 s, and each later one renews it. Every long stall of another replica raises the count by two, so stalls that move between nodes earn none.

Three stalls instead of two would allow five transitions in the first minute. The price of two: if the first two long stalls of a quiet cluster hit the same replica within 13 s, it is held although they were chance.
That happened in the first version of the test with moving stalls, and cost 5.5 and 7.7 points of strict receipts in 5 minutes. The replays of recorded healthy clusters pass unchanged.

**Not covered.** Stalls that exceed the timeout by under 100 ms still cause two transitions each. A hold would cost 13 s of strict receipts to save a few milliseconds of them.

**Tests.** `TestRecurringStallsOfTheSameReplicasCauseFewTransitions` counts from receipts; `TestLongStallsOfDifferentReplicasCauseNoHold`.

## Inherited holds

**How it showed.** A switchover 3 s into a hold of 13 s made the scope strict at once.

**Cause.** The successor took the held nodes only as suspects, which their first confirmation clears.

**Fix.** From cluster version 4 on, a heartbeat carries the nodes under a hold of 13 s, the time left, and the longest timeout of a step that holds them. The successor holds them for that time in each step whose timeout is no longer.

**Cost.** A few bytes in a heartbeat during a hold. With several held nodes, all inherit the latest end.

**Test.** `TestSuccessorInheritsTheRestOfAHold` (simulator).

## Stalls over 13 s apart

**How it showed.** A stall of 0.4 s every 15 s gave 9 transitions a minute, against the target of 4. Any fixed hold has a period just above it.

**Fix.** The limit is now on the rate itself (`flaps.go`). A degrade cannot be prevented, so restores are delayed: a replica's third episode lasts until a minute after the end of its first, and each further one until a minute after the start of the previous.
In replays with periods from 13.5 to 31 s, irregular ones too, and stalls of 0.4 and 2 s, that gives at most 5 transitions in a minute while the stalls begin, and 4 from the fifth transition on.

| Option | Result |
|---|---|
| Hold after the second stall | Not built. Only that gives 4 in the first minute too, because the third degrade is the fifth transition. But two stalls that are chance look the same, and would cost up to 45 s of strict receipts |
| Count every stall that exceeds the timeout by 100 ms | On the trace with Pareto outages of one replica, strict receipts fell from 96.0 to 47.6%, and transitions rose from 28 to 32, since holds made short stalls visible |
| **Count faults, and stalls that are long enough to be listed as a degrade (250 ms)** | 91.1% and 28 on that trace, which is therefore no longer held out. The other four are unchanged, and the recorded healthy clusters pass |

**Cost.** After a third such episode within a minute, the scope can stay degraded for up to a minute instead of 13 s. A successor inherits the hold, but not the count. Distant stalls that exceed the timeout by under 250 ms still show in the receipts.
For several replicas see [F170](f170-several-replicas-flap.md).

**Tests.** `TestStallsOfOneReplicaCauseFewTransitionsAtEveryPeriod`, `TestTwoDistantStallsOfOneReplicaCauseNoHold`.

## The advice test that passed by its seed

`TestAdviceHoldsInFollowingRun/moving_stalls` repeated the first run's noise, and failed with 4 of the seeds 2 to 8. There were three causes.

1. **The replay missed skips.** It updated its monitor once in a millisecond, and so missed the skip of a stall that ends within that time after it. For the same noise it predicted 99.65% at 50 ms, and the run gave 98.59%. It now follows every pass during a stall. It also forgot a timeout's stalls after 45 s, although the monitor remembers them for 2 minutes.
2. **The test's runs were too short for independent draws.** The longest of 50 delays decided each result. At one timeout, the share ranged from 97.9 to 100% and the p99 from 34 to 53 ms, which no prediction meets within 0.5 points and 15%. Runs of 60 s passed on all four seeds tried, even before the fix. Each run now has the same 50 quantiles of that distribution, in its own order and on its own nodes.
3. **Its first run began in the epoch's first second,** in which the monitor skips fewer stalls. It now waits.

The limits are unchanged. The test has four following runs with different seeds, and passed with 20. Without the first fix, 17 of those 20 fail.
