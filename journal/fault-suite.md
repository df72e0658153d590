# The fault suite

The problem: the simulator replaces sockets, files, Pebble and the RESP front end with models, so the promises also need a check
on real processes. The checker is model-written, from the design and the public interface, before its author had read the commit
or failover code. [docs/internals/testing.md#fault-suite](../docs/internals/testing.md#fault-suite) lists each promise with its check.

## How to learn what took effect

| Option | Verdict |
|---|---|
| Porcupine on the whole history | Exponential on busy keys. Even limited to 300 records, 2,147 of 81,972 searches passed a 20 ms timeout in one run. Kept as a second opinion that ignores positions |
| Compare with the log or `CHANGES` | Not built: it trusts the protocol's own records, and needs the whole log retained |
| Final values only | Not built: an overwritten write can vanish unnoticed, and `UNKNOWN` stays unknown |
| **A marker key in every transaction** | Chosen. The final scan gives every effective write and its position, so all checks are a sort and a replay. The cost: every write is a `TXN`, and the data grows with the run |

The claimed order is not trusted: reads, conditions and counters must replay from it, and it must agree with real time. The
real-time check covers all keys in fixed memory, with at most 4 million time buckets. Operations within one bucket count as
concurrent: 50 µs in short runs, 430 µs in a run of 30 minutes. A 15-minute run of 10.5 million requests wrote 424 MB of history,
and the process peaked at 785 MB.

Each of 31 seeded violations is detected by the intended check (`internal/verify/historycheck/check_test.go`).

## Defects found in the product

None lost or doubled a write. All four are fixed.

1. After a failover, a resent write got a receipt such as `ALL ORIGIN_GROUP`, `leader = b1`, with no node of group b in
   `confirmed_by`. The rule referred to the new leader and the field to the old one. A receipt of such a scope now names the leader
   that inherited the write. So the one-leader-per-epoch check omits those receipts once half of the nodes have confirmed them.
2. A receipt in flight during `node remove` listed the node by slot number. The control state now keeps removed names.
3. Once a leader had been removed, resends of its writes named its successor as the node that accepted them.
4. A linearizable `RANGE` scanned every unapplied write on the sequencer: 45% of the leader's CPU. With a B-tree that only ranges
   fill, alternating runs on a heavily shared machine gave 31,500, 20,500 and 21,700 receipts/s against 14,700 and 7,500.
   A later index has replaced that one.

## Errors in the suite

- The log audit read the old disk image that the suite itself had just installed. It now audits only before the wipe.
- A marker hides the first execution of a write that `write_while_fenced` repeats. Conditions that had passed or failed because
  of that execution were reported as violations. The checker now accounts for it, on that table only.
- `group_strict` in a group of one node is one disk, so a wipe rightly leaves a fence for the operator. Such topologies omit it.
- `node remove`, sent to the node being removed, can end in `UNKNOWN`. The suite repeated it and failed on `unknown node`.
- Copying logs for the audit added 5 s to a restart. It now opens them in place, read-only.

## As designed, but surprising

- Under `write_while_fenced`, a client that sent a write once can have it applied twice, because the gateway resends. This hit 8
  of 5.4 million acknowledged writes in the 15-minute run, counting only repetitions for which a client held the first receipt.
- A pipelined `strict` write that reads a blocked `all` write waits for it and can abort with it.
- `MAJORITY CLUSTER DEGRADE ... TO ANY 2 CLUSTER` is valid on four nodes and invalid on three, so removing a node makes that inline
  scope fail with `ERR`.

## Runs

All on one 32-core machine shared with other work, at load averages of 30 to 125. Refused writes, conflicts and blocked
connections account for the difference between the offered rate and the receipts.

| Data nodes | Seed | Length | Offered/s | Receipts/s | Async writes lost | Result |
|---|---|---|---|---|---|---|
| 3x3 | 1 | 2.5 min | 4,000 | 2,706 | 38 | Passed, after defects 1 and 2 |
| 2x2, 30 ms apart | 2 | 2.5 min | 3,000 | 1,870 | 31 | Passed, after defect 2 |
| 3x3 | 4 | 2 min | 40,000 | 5,977 | 3 | Passed, before defect 4 was fixed |
| 3x3, 30 ms apart, relay, 4 MiB log | 6 | 4 min | 2,000 | 1,374 | 23 | Passed |
| 3, no witness | 7 | 4 min | 3,000 | 2,247 | 1,689 | Passed, after defect 3 |
| 2x2, 20 ms apart, 2 MiB log | 8 | 4 min | 3,000 | 1,662 | 178 | Passed |
| 3x3 | 5 | 15 min | 10,000 | 5,986 | 274 | 56 violations. The 10 that it printed were defect 3 and the repetition error, both unfixed in that build |
| 3x3 | 5 | 7.5 min | 10,000 | 6,358 | 280 | Passed with those fixes: 127 scenarios, 105 epochs |

Write gaps in the 15-minute run, over 8 or 9 episodes each. A few faults end before a failover would.

| Fault | Median | Longest |
|---|---|---|
| Leader killed | 387 ms | 455 ms |
| Leader paused | 437 ms | 496 ms |
| Leader partitioned | 404 ms | 471 ms |
| Leader's group killed | 524 ms | 614 ms |
| SIGTERM to the leader | 141 ms | 186 ms |
| Switchover | 120 ms | 264 ms |

Not covered by these runs: 30 minutes at 40,000 writes/s, real power loss and packet loss, bit flips, full disks, TTL, and
transactions across tables.

## The gap of 639 ms

At `730e885`, one freeze of the leader stopped writes for 639 ms, against a limit of 600. The longest of 75 others was 476 ms. Without that run's logs, the cause is inferred.

A member that woke 25 ms late then postponed its suspicion to half a lease, 175 ms, from that moment. `TestBriefStallOfTheMembersDelaysAFailoverOnlyInProportion` freezes the leader, and
stalls the other members for 30 ms at 20 offsets. Virtual time until the next lease:

| Rule | Longest |
|---|---|
| No stall (`TestFailoverTime`, full lease) | 365 ms |
| That of `730e885`, put into the present code | 567 ms; the test fails |
| The present one, which postpones by the lateness | 418 ms |

The old rule adds up to 202 ms, which covers the outlier's 163 ms above the next gap. So a brief stall of the shared machine is the likely trigger, and the product's rule made it a miss. `294e0c1` changed the rule.
At `9fcfe96`, the same command and seed gave 212 ms after a freeze, and at most 383 ms for one node.

## An election without a counted cause

That run had one election in `pause-minority`, with a1, b2 and b3 paused for 1.8 s and the leader elsewhere. Its node logs were not examined. A minute of that scenario alone reproduced it: with a1 and
a3 paused, the leader a2 logged `another node should lead` with `reason=floors`. Its group had lost its majority, the workload uses `group_strict`, and [the handover](leader-placement.md) is what
resumes those writes. The machine did not stall. The suite's count of causes was older than that handover, so the test was wrong. It now allows one election for a fault of half of the leader's group.
The limits on gaps are unchanged.

A model-written review, by another author, agreed that the old count was wrong, but found the new one looser. It allowed any election, also after an expired lease or a handover for slowness, for any fault
of half of the group, even a delay, and without `group_strict` in the workload. **Narrowed:** those nodes must be stopped or cut off, the workload must have that floor, and the leader's log must show
`reason=floors` and then a resignation of that epoch with `reason=handover`.

Two other changes were reviewed with it:

| Change | Verdict |
|---|---|
| The final check repeats only the `AWAIT`s without a result (`85adce9`) | As strict. Each sampled write still needs `OK` or `LOST` within the same timeout, and every reply enters the history. It no longer needs 500 results in one batch, which nothing promises |
| Random disk faults omit `current/history` | As strict: every earlier file can still be drawn. Only the decoder had a test for damage there, so `TestDamagedHistoryFilesStopNoNode` now restarts a node with such files |

## Tests for the faults of 0.1.0

The check of 0.1.0 listed 6 broken promises and 16 wrong replies or outages. That list is not in the repository, so this table follows the kinds that the journal and the changelog record. Each has tests.

| Kind | Tests |
|---|---|
| A flipped bit or a truncation | `TestFlippedBitOnTheOnlyHolderLosesNoWrite`, `TestDamagedLastRecordGetsALossRecord`, `TestScrubberRepairsARunningNode` |
| An old image | `TestOldImageGivesNoSecondLeaderAcrossRemovals`, `TestRecentImageLosesNoConfirmedWrite` |
| The only copy deleted; a missing mount; a diverged node | `TestOrphansOutliveDamageToOtherFiles`, `TestDiskThatReturnsAfterAFailedMountIsMerged`, `TestDivergedNodeKeepsItsFilesAndRejoins` |
| A commit below the floor | `TestStoppedLeaderAbortsWritesThatMetNoStep`, `TestCrashAbortsWriteThatMetNoStep`, `TestOutcomeStatesTheRuleMetSoFar` |
| A stopped clock; a wrong clock | `TestFrozenNodeServesNoOutdatedRow`; `TestLeaderWithWrongWallClockKeepsTTLs` |
| An attempt that outlasts its ID | `TestAttemptsInAPausedNodeNeverTakeEffectLater`, `TestSinceBoundsTheAgeOfEveryAttempt` |
| A reused ID; a write after its conflict | `TestRequestHasOneIdentityAndOneOutcome`, `TestConflictThroughAnotherNodeStandsWhenThePausedNodeResumes` |
| A library's silent resend | `TestLostOrLateReplyChangesNoOutcome`, `TestConditionWithoutAnIDDoesNotRun` |
| Null, repeated and ambiguous fields, flags and settings | `TestEveryInvalidFieldIsNamedInAnError`, `TestEveryFieldReachesTheBackend`, `TestIntegersAreDecimal`, `TestParseSize` |
| A command under a mode that the client did not get | `TestNothingRunsUntilMultiEnds`, `TestSegmentationChangesNoReplyAndNoEffect` |
| Access after a revocation | `TestRevokedUserGetsNoLaterRowFromANodeThatWasDisconnected`, `TestDroppedTableLeavesNoRight` |
| Text of deleted rows | `TestDeletedRowsLeaveNoTextOnTheWitnessOrInLaterBackups` |
| Positions shared by two restores | `TestCopiesOfOneClusterShareNoLaterPosition` |
| Expiry that is postponed or dropped | `TestBusyCounterExpiresOnTime`, `TestExportAndImportKeepExpiryTimes` |
| Names that differ in case; truncated output | `TestGroupsThatDifferOnlyInLetterCase`; `TestChangesPrintsEveryPageOrSaysThatItStopped` |
| One client exhausts a node | `TestIdleConnectionsExcludeNoClientOrMember`, `TestWaitersRefuseOnlyTheUserWhoHoldsThem`, `TestWaitingWriteStopsNothingElse` |
| A catch-up that never ends | `TestCatchUpUsesTheSpareBandwidth` |
| Wrong readiness; a command that stops writes | `TestClusterWithFullDisksIsReadyOnlyForReads`, `TestCommandThatWouldStopWritesNeedsConfirmation` |
