# F170: two replicas with recurring stalls made a scope flap

**Found by** a model-written test of the first fix of [F71](f71-scope-flaps.md), on real processes.

**How it showed.** Two of four replicas each stalled for 0.45 s in every 3 s, out of phase. The scope changed 80 times a minute.

**Cause.** A replica needed two more long stalls for each one of another, which two equal replicas never reach.

**Fix.** Stalls also recur if they are confined to so few replicas that chance gives that with a probability of at most 0.2%. That takes 12 stalls on two of four replicas, or 7 on two of eight, within 2 minutes. The holds of F71 then apply to each.
The same case on real processes then gave 23 transitions in its 60 s. In a replay, all of those come in the first 19 s, until the twelfth stall.

**Cost.** Stalls that do move at random pass that test at most once in 500, and can then earn a hold.

**The rest.** Stalls that hit most replicas, such as three of four, or too few stalls for the test, still caused two transitions each: 100 in five minutes, for a stall of 0.45 s every 6 s.
[A limit for the scope](../scope-holds.md#the-third-design-a-limit-for-the-scope) replaced this fix and those of F71. That case now has 3 transitions in all.

**Test.** `TestStallsOfSeveralReplicasInTurnCauseFewTransitions` (`internal/engine/monitor`).
