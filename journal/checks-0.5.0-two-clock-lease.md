# A check of the two-clock lease, and of replaced tests

A model that had written neither did this check. It found no wrong answer under [the lease](two-clock-lease.md).

## The argument

| Attack | Why it fails |
|---|---|
| A rolled-back or wiped member repeats its run, so readings of two processes are compared | A run includes the incarnation and the wall time, and exceeds every run that the peers have recorded |
| A cached time makes a member's reading older than the query | `Receive` reads the clock for each message |
| A replacement of the leader's node resigns while the old process still runs | `replaceIncarnation` begins the epoch without a resignation, so the promises hold |
| The quorum changes twice behind a leader that is cut off | The second change waits for that leader's `ConfirmQuorum` |
| A member restarts with a shorter `lease`, and so waits out too little | Nodes with different values refuse each other |
| A message's format and its reading disagree during a finalization | Both follow the same applied state |

## Runs

`cases_two_clock_change_test.go` cuts off the leader and its second clock. It then freezes or slows the leader, slows the second member, or lets a third member's clock jump.
Each fault meets five topologies, a removal, a demotion, a promotion, restarts, a rollback, a wiped disk, handovers and a finalization. Other cases have a mixed setting, and one to three members.
Without the second clock's condition, the frozen and the slow leader fail in every topology and in every change of the quorum.

The cases do not notice the removal of `assumeEarlierPromise`, because a restarted member also suspects nobody for one lease. Only a replacement of the running leader begins an epoch sooner, and the simulator cannot run two processes of one node.

The fault suite ran `freeze-leader` 8 times, and `freeze-node`, `clock-offset` and `kill-all-two-stay-down` 7 times each, with `trust_clocks` and 30 ms between groups (seed 584, 152 s, 308 receipts a second).
It found no violation. The machine was shared, so the run had `--no-limits`.
1,500 new simulator seeds from 700,100,000 on had no failure; four in eleven have the setting.

## Replaced tests

| Test | Verdict |
|---|---|
| `TestTrustedClocksAvoidTheRoundTripBetweenGroups` | It had lost the `STALE` read and the check of the epoch, which are back. The reads of an isolated leader were the bug |
| `TestWeakScopeTakesNoGrantIfTheMirrorIsDistant`, `TestDeposedLeaderWithStoppedClocksCommitsNoOutdatedCheck` | As strict: each still fails without its safeguard |
| `createFencedImage` | As strict. The witness holds no log, and the fence is still awaited |
| `kill-all-two-stay-down` | It asks for less, and rightly: the former demand contradicts the guarantees of 0.4.0 and `TestClusterResumesAfterPowerLossWithoutOneDataNode`. It also passes without a witness |
| `TestNewerFrameFormatIsNotTreatedAsDamage` | Version 255 missed the boundary. It uses the first unknown version again |
| `TestDigestShowsProgressUsesTheBudgetAndCanBeCancelled` | The assertions are the same, on a compacted store only. Before a compaction, half of the rows showed as 0.27 to 0.54, so the former test failed by chance. Only a display uses the estimate |
| `TestLongStallsOfDifferentReplicasCauseNoHold` | Its successor is weaker: [F584](bugs/f584-rare-stalls-hold-a-scope.md) |
| `TestRecurringStallsOfTheSameReplicasCauseFewTransitions` | One case allows 5 transitions instead of 4. The peak in a minute, with the last restore, is checked again |
| `TestStallsOfSeveralReplicasInTurnCauseFewTransitions` | It had lost the interval of 7 s and three of five minutes, which are back. It is stricter than before |
| `TestTwoDistantStallsEarnOnlyTheFirstHold`, `TestHoldDecaysAfterFault`, `TestOperatorStepIsListedAndHidesTheMonitor` | They allow the new rule's longer holds: 5.6 s instead of 1.6 s, 31 s instead of 20 s, and 16 s instead of 4 s |
| `TestBacklogReachesNewLeaderInGrowingWindows` | It allows ten rounds instead of three, and twice the first window, as [the new backlog](failover-backlog.md) intends |
