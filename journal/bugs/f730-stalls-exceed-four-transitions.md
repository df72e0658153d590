# F730: stalls cause more than four transitions a minute

It is open, and causes no loss or wrong answer.

**Found by** [a model-written review](../checks-0.5.0-monitor.md) of tests whose limits had been raised.

**How it shows.** These are replays of five nodes. The target is four transitions a minute.

| Stalls | Transitions |
|---|---|
| 200 to 250 ms on a random node, on average every second | 7 in the first 4 s, and then none |
| 450 ms on two, three or four replicas in turn, every 6 to 10 s | 5 to 17 in the first minute, and then none |
| The same on four replicas every 10 s | 13 a minute, without end |
| 200 to 250 ms on one replica, on average every 7 s, as under 1% loss | Up to 23 a minute, with 68% strict receipts. 0.4.0 has 11 and 34%, and timeouts alone 24 and 97% |

On real processes, 1% loss on one replica gave [5 transitions in a minute, and 20 on a noisy machine](../scope-holds.md).

**Cause.** A stall within the allowances earns no hold, and only a replica's own faults lengthen its hold. One hold for the step met the first three cases, but caused [F584](f584-rare-stalls-hold-a-scope.md).
The last case has the worst of both: it loses a third of the strict receipts, and prevents hardly any transition.

**Tests.** The three `TestKnownBugF730...` (`internal/engine/monitor`).
