# A lease by two clocks

**Problem.** With 30 ms between groups, `group_strict` took a round trip to a majority, like `majority` ([F19](bugs/f19-deposed-leader.md)). `trust_clocks` avoided that by relying on the leader's lease alone, so one hidden pause gave outdated reads and conditions.
No random simulator seed had the setting. When 120 of 330 seeds got it, five failed: one read from a deposed leader (seed 700,000,038), and four `STALE` reads beyond their bound.

**Decision.** With `trust_clocks`, one other member's answer confirms the epoch if one member more than a majority has promised, and the lease lasts by both that member's clock and the leader's. `control/twoclocklease.go` has the argument.
The result is the same `ConfirmedAt` that a majority gives. So reads, conditions, resends and weak writes need no case of their own, and the engine's five branches on the setting are gone. `STALE` reads always ask their second clock.

| Option | Verdict |
|---|---|
| One other clock, without the spare promise | Wrong if a third member's clock jumps ahead. It is the mutation `lease_has_spare_promise` |
| Promises of which every majority includes two: six of ten | The prototype's rule. A leader that is cut off does not know that the quorum has changed by one member, and the new quorum's majority may include only one of the six. Seven of ten, or six of nine, is what remains with one group down |
| The wall clock readings that answers already carry | The prototype. It needs no new field, but a wall clock's step is routine, and would count as the one fault |
| Only writes use the proof | The prototype. It needs a second proof in the reply gate, and reads stay at 30 ms |
| The member judges the lease itself, from a heartbeat's arrival | Not built. A delayed heartbeat starts its interval too late. Only a reading that precedes the heartbeat's sending bounds it |
| The client's gateway supplies the second reading with its batch | Not built. It saves the local round trip, about 0.4 ms, but a router has no place in the control protocol |
| Make it the default | No. Two nodes of one group can share a hypervisor, and no local protocol notices that both were paused |

The leader's own clock is almost redundant, since the engine checks its lease anyway. The condition stays, so that `ConfirmedAt` means the same whoever reads it.

## What went wrong on the way

The leader takes a table grant only if it gains more than the slowest recent confirmation costs ([F308](bugs/f308-grant-without-a-gain.md)). An epoch's first heartbeat has no earlier reading, so its confirmation takes 30 ms, and that sample withheld the grant for up to a second.
A confirmation by two clocks now replaces the earlier samples, because it does not share the commit's links.

A member has no reading before cluster version 5. So during an upgrade `trust_clocks` is as slow as the default, and as safe.

## Measurements

Nine nodes and a witness, 30 ms between groups, and one client on the leader, in ms. The real processes had four cores of a shared machine with a load of 70 to 135, so their medians mostly show the wait for a core. No quiet machine was used.

| | `group_strict`, default | `group_strict`, `trust_clocks` | `GET`, default | `GET`, `trust_clocks` |
|---|---|---|---|---|
| Simulator, median | 31.2 | 2.05 | 30.5 | 0.47 |
| Real processes, the fastest request of each run | 33, 34 | 2.0, 3.5, 3.0, 3.6, 2.3 | 32, 33 | 0.7, 1.0, 0.9, 0.9, 0.7 |
| The same runs' medians | 44, 43 | 6.9, 25, 19, 17, 15 | 49, 39 | 1.5, 5.5, 5.8, 6.1, 3.6 |

At a load of 44, six further runs of `group_strict` with `trust_clocks` had medians of 3.2, 5.4, 3.0, 3.4, 7.2 and 3.2 ms.
On the code of 0.5.0, `run-scale.sh distance` offers 100 writes/s. On three cores with 12% steal, its medians were 3.6, 3.6 and 4.0 ms with `trust_clocks`, and 35, 37 and 37 without.

In the simulator the medians with `trust_clocks` are the same at 80, 120 and 180 ms. An idle leader's last reading of a member is a heartbeat interval older than the heartbeat, so at 120 ms, 8 of 100 isolated requests waited for the majority.

With the released 0.4.0, six nodes and `trust_clocks`: a `group_strict` write took 36 ms under an upgraded leader, in a mixed cluster and an upgraded one, and 3.5 ms after `upgrade finalize`. No node counted a malformed message.

4,000 seeds from 700,000,000 on ran with the new lease, and about 1,450 of them had the setting. One failed, without the setting: [F535](bugs/f535-waiting-holder-blocks-the-copy.md). Each of the lease's conditions has a mutation that a directed test detects.

Three tests had relied on a leader that confirms alone. `createFencedImage` now keeps the witness running, `TestWeakScopeTakesNoGrantIfTheMirrorIsDistant` has it near the leader, and `TestDeposedLeaderWithStoppedClocksCommitsNoOutdatedCheck` stops two clocks.
`TestTrustedClocksSaveTheRoundTrip` required reads of an isolated leader, which were the bug. `TestTrustedClocksAvoidTheRoundTripBetweenGroups` replaces it.

## A timeout below the round trip

From 30 ms between groups, the default scope's 20 ms expire before any distant node can answer, and only 3 to 7% of its receipts were strict (F315).
Starting the timer when the next step is met would change what every scope's timeout means. So `status` names the step, its timeout and the round trip. It uses each path's lowest round trip, which a queue or a slow disk does not raise, so the warning does not come and go with the load.

## A round trip of 300 ms

In the simulator it caused 14 elections in 30 s. The leader uses 80% of the lease, 280 ms at most, and needs a heartbeat interval and a round trip to renew it. So the lease lapses from 230 ms on, and never begins from 280 ms on.
With `lease = "1s"`, one election sufficed at 300 and 400 ms.

A lease that grows by itself was not built. A restarted member waits out `lease`, so a longer promise would have to be on its disk first. And the lapse is what replaces a leader whose own links have become slow.
The leader logs the round trip and the lease that it needs, and the limit is documented.
