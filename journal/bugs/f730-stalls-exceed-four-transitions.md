# F730: stalls cause more than four transitions a minute

It is open for the receipts, and causes no loss or wrong answer. The scope's own transitions [are limited](../scope-holds.md#the-third-design-a-limit-for-the-scope).

**Found by** [a model-written review](../checks-0.5.0-monitor.md) of tests whose limits had been raised.

**How it shows.** These are replays of five nodes. The target is four transitions a minute, and the counts are from the receipts unless a cell says otherwise.

| Stalls | When it was found | Now |
|---|---|---|
| 450 ms on two, three or four replicas in turn, every 6 to 10 s | 5 to 17 in the first minute; four replicas every 10 s had 13 a minute without end | Fixed: 3 in all |
| 200 to 250 ms on a random node, on average every second | 7 in the first 4 s, and then none | The same. The scope has at most 4 |
| 200 to 250 ms on one replica, on average every 7 s, as under 1% loss | Up to 23 a minute, with 68% strict receipts | Up to 24, with 96%. Timeouts alone give 24 and 97%. The scope has at most 4 |

On real processes, three runs of 1% loss on one replica had 18, 14 and 3 transitions in the receipts, with 95, 58 and 20% strict ones. The scope had 0, 4 and 3.

**Cause.** A stall of 0.2 s degrades its writes under every policy, so only a hold removes it from the count. Four a minute need a hold from the second stall on, and that is [F584](f584-rare-stalls-hold-a-scope.md):
rare stalls begin in the same way. Near the share at which stalls earn a hold, a scope alternates between both states.

**Tests.** The two `TestKnownBugF730...`, `TestStallsOfSeveralReplicasInTurnCauseFewTransitions` and `TestRetransmissionsOfOneReplicaKeepTheScopeAndItsStrictReceipts` (`internal/engine/monitor`).
