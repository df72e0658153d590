# F830: the transition limit withheld strict receipts that it allows

Fixed. The bug was never released. **Found by** replaying faults of four replicas in turn, at several intervals. A limit of four transitions allows two healthy periods a minute, and faults every 15 s left almost none.

**Two causes.**

- A fault within 13 s of the limit's hold counted as repeated, and so did each fault during that hold. Each then renewed it. Now only the hold for a repeated fault extends the time in which the next one is repeated.
- The limit switched to its stricter form whenever it delayed a restore, even if no degrade had been a fifth transition. Faults every 31 s never exceed four, and were held for 84% of the time. It now switches only after a fifth.

Each cell has the time at the first step in percent, from a replay of 10 minutes on five nodes, and the most transitions of the scope in a minute.

| Faults of four replicas in turn | Second design | Before | Without the 13 s rule | **Now** |
|---|---|---|---|---|
| 2 s every 15 s | 80; 9 | 4; 5 | 34; 5 | 34; 5 |
| 2 s every 20 s | 85; 7 | 18; 5 | 46; 5 | 46; 5 |
| 2 s every 29 s | 90; 5 | 39; 5 | 64; 5 | 64; 5 |
| 2 s every 31 s | 90; 4 | 16; 4 | 18; 4 | 90; 4 |
| 450 ms every 10 s | 96; 13 | 2; 3 | 29; 5 | **2**; 3 |
| 450 ms every 15 s | 97; 9 | 9; 5 | 42; 5 | 42; 5 |
| 2 s on a random node, on average every 20 s; 20 minutes | 79; 10 | 51; 5 | 47; 5 | 50; 5 |
| The same every 30 s | 90; 8 | 59; 5 | 66; 5 | 67; 5 |

**The 13 s rule stays.** Without it, faults every 10 s get two healthy periods a minute for as long as they come. `TestStallsOfSeveralReplicasInTurnCauseFewTransitions` allows four transitions in five minutes,
and `TestOscillatingLagCausesFewTransitions` ten events in ten minutes.

**Test.** `TestTransitionLimitLeavesTheStrictTimeThatItAllows`.
