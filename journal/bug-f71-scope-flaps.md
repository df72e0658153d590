# F71: recurring stalls made a scope flap, and a new leader forgot the holds

**Found by** a model-written test of slow links.

## Recurring stalls

**How it showed.** A replica that was late for 0.3 s in every 2 s changed a scope 57 times a minute, counted from receipts.

**Cause.** A hold needed 0.6 s of lateness, which decays at half of the rate at which it grows. These stalls never added up.

**Fix.** Each step remembers its last 16 *long stalls* of the last 2 minutes: those that exceed the timeout by 100 ms, the longest grace period. Nodes that stall together count as one.
A replica's second long stall within 13 s earns the hold of 13 s, and each later one renews it. Every long stall of another replica raises the count by two, so stalls that move between nodes earn none.

Three stalls instead of two would allow five transitions in the first minute. The price of two: if the first two long stalls of a quiet cluster hit the same replica within 13 s, it is held although they were chance.
That happened in the first version of the test with moving stalls, and cost 5.5 and 7.7 points of strict receipts in 5 minutes. The replays of recorded healthy clusters pass unchanged.

**Not covered.** Stalls that exceed the timeout by under 100 ms, or are over 13 s apart, still cause two transitions each. A hold would cost 13 s of strict receipts to save a few milliseconds of them.

**Tests.** `TestRecurringStallsOfTheSameReplicasCauseFewTransitions` counts from receipts; `TestLongStallsOfDifferentReplicasCauseNoHold`.

## Inherited holds

**How it showed.** A switchover 3 s into a hold of 13 s made the scope strict at once.

**Cause.** The successor took the held nodes only as suspects, which their first confirmation clears.

**Fix.** From cluster version 4 on, a heartbeat carries the nodes under a hold of 13 s, the time left, and the longest timeout of a step that holds them. The successor holds them for that time in each step whose timeout is no longer.

**Cost.** A few bytes in a heartbeat during a hold. With several held nodes, all inherit the latest end.

**Test.** `TestSuccessorInheritsTheRestOfAHold` (simulator).

**Still open.** A stall of 0.4 s every 15 s gives 9 transitions a minute, against the target of 4. A longer hold was not tried, for the cost above. The expected failure is `TestKnownBugF71…` in `internal/engine/monitor`.
