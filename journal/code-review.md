# Code review of the server

A model-written review, by a model that wrote none of the code. It covers what the simulator does not run or what changed last: value
compression, the store on Pebble, the log files, the client sockets, the node's wiring, reply deferrals and authentication. The control
plane and the commit rules were not reviewed. Each defect was found by reading, and its test failed before the fix.

## Defects

| Effect | Cause | Fix | Test |
|---|---|---|---|
| An acknowledged value could never be read | A gateway selects a dictionary by table name. If the table was dropped and created again before the leader sequenced the write, the new table got a value whose dictionary was gone | The leader refuses a value whose dictionary is not its table's | `TestValueForADroppedTableIsNotWrittenToItsSuccessor` |
| A `RANGE` could return half of a transaction | A scan that took its view during a drain laid the drained records over a later write-through batch. The staleness check compared only the newest generation | A view is also stale once its drain has ended | `TestScanAcrossLaterDrainSeesWholeBatches` |
| After about 6 minutes of writes, the row cache was emptied and the apply waited for a drain, every 10 s | Request ID expiry called `deleteSpan`, the write-through path. `discardSpan` was written for it, but had no caller. This also opened the window of the torn range every 10 s | Expiry discards its blocks at the next drain | `TestRequestExpiryKeepsTheRowCache` |
| A `STALE` or `AFTER` read found a row absent | The replica had applied a table's drop, but its control state still mapped the name to that table. With a new table of that name, a client would miss its own write | The read goes to the leader | `TestLocalReadDoesNotFindADroppedTableEmpty` |
| Without a leader, a gateway could hold 8 MiB for every connection | Its budget counted stored forms: 957 bytes for a compressible command that kept a 1 MiB buffer | It counts the buffer | `TestWaitingCommandsAreChargedBeforeCompression` |
| A downgrade would set the data directory aside | An intact frame of a later version counted as damage | The node stops with an error | `TestNewerFrameFormatIsNotTreatedAsDamage` |
| A value or transaction within the limits was refused | An incompressible value that starts with the frame prefix grows, and was validated again | Stored forms get 128 bytes of framing | `TestLimitsApplyToValuesAndNotToStoredForms` |
| Up to a whole copy of the store stayed on disk | Only the next rebuild deleted the staged files of an abandoned one | They are deleted once the store reaches their position through the log | `TestStagedCheckpointIsDeletedOnceTheLogHasReachedIt` |
| An HTTP request would wait until its client disconnected | Setting a disk aside stops the gateway's loop, and only RESP connections were closed | A forced shutdown answers every call | `TestForcedShutdownEndsCallsWithoutAConnection` |

Three of the nine came with value compression, where code that was written earlier took a stored form for the value, or a table's name
for the table. The emptied row cache appears only in a run that outlasts the request ID retention, so shorter benchmarks could not show it.

Two existing checks changed. The simulator's oracle had excused empty reads after a drop; the exemption is gone, and 3,000 seeds pass.
`TestRequestRetentionIgnoresClockJumps` now flushes before it counts request blocks, with the same bound.

## Soft memory limit

At `GOGC=100` the request index and the write buffers double. A fixed limit was rejected: the byte budgets of the gateway, the sockets and
the overlay can together approach it, and the collector would then take up to half of the CPU during overload. The limit is therefore 2.5 GiB
plus the ballast, or 1.5 times the live heap if that is more. It was not measured at the limit.

## Suspicions that were wrong

All runs were on a shared machine.

| Suspicion | Check | Result |
|---|---|---|
| The poller or a pooled buffer mixes up replies, or leaks sockets | A `-race` cluster; 15,196 checked reads after writes of 3 B to 1 MiB, split at random, and 581 connections cut in a command or a blocked `CHANGES` | No wrong reply and no race. Connection and byte gauges returned to 0 |
| Drains, log trimming and rebuilds race with reads | `-race` binaries with a 1 MiB write buffer: 100 s and 240 s of `fault-suite` with 2 MiB of log, and `bench` with a killed leader | No race and no violation |
| A reused Zstandard encoder damages values that differ from its samples | 4,800 values of up to 1 MiB, through 16 dictionaries | All were reproduced |
| A slow reader fills the row cache with an old row | Reading | The epoch changes between Pebble's commit and the cache update |
| A backup lacks a dictionary that its checkpoint uses | A backup of 797,843 rows of the booking workload, restored into two data nodes | The exports were identical |
| Something grows without bound | 10 minutes of 3,000 writes/s on two data nodes | Goroutines and the log stayed level, and the request index from the sixth minute. The leader's resident memory rose from 481 to 755 MB, which is within its caches' sizes |

## Structure

A write passes through one package per step, and no file is long or mixes jobs enough to split. `deadcode` reported only the public
`client.ParsePosition`. It does not see unused interface methods, such as `discardSpan`, nor the unused `Store.ListExpired`, now removed. The
duplicate detector's first 40 reports were imports, declarations and tables. Searching by name found the real ones: directory syncs and the
out-of-space check, now in `diskio`, and node name lists, now on `control.State`. Nine vague function names were replaced.

The `control` and `rebuild` tests each keep their own simulated host. They were not merged with the simulator's.

## Open

A rebuild does not wait until the node's control files hold the checkpoint's dictionaries, as replication does. It matters only if
that node's control state lags and its disk is the only survivor. This comes from reading, and was not reproduced.

## Second review: pooled memory, replica reads, lost writes and pacing

Also model-written, by a model that wrote none of that code. Each test failed before its fix.

| Effect | Cause | Fix | Test |
|---|---|---|---|
| A deposed leader sent receipts and rows | The batch interval moved replies into a later pass, which did not check the lease. The simulator had too few streams to be paced; with pacing forced, 10 of 4,500 seeds failed, and now none | Delayed replies wait for the lease, and new seeds are paced | `TestPacedRepliesDoNotOutlastTheLease` |
| A resubmitted `IFVERSION` passed on a value that its client never saw | It was mapped to a resubmitted `ADD`, although others had changed that counter | No mapping for a newer counter | `TestLostVersionDoesNotMatchACounterThatHasChanged` |
| One user could fail every user's list and resubmission | A report could hold a value that fails to decompress, which fails a `RANGE` | Reports hold no stored forms | `TestRouterMayStoreOnlyItsUsersLostWrites` |
| One user could have another's write skipped, or resubmit an oversized value | Resubmissions were found by an index that any router can claim, and records had the limits of stored forms | They are found by the key's version, and have a client's limits | `TestRecordsOfOneUserDoNotStopThoseOfAnother` |
| A planned handover dropped replies | A drained leader resigned before the batch interval had ended | It waits for unsent responses | `TestHandoverWaitsForUnsentResponses` |
| Needless rotation | The count of queued intervals grew without bound at a low rate | It is bounded | `TestPolicyForgetsAQueueThatItSawAtALowRate` |

No defect was found in the pools (3,000 seeds with returned arrays zeroed or poisoned, and never reused), the hints, the rebuild or the handover for steal.
The changed checks are as strict as before, except that the oracle skipped any entry whose first write was to an internal table. Now all must be.

Open, from reading:

- One user's 1,024 router IDs make every list of that epoch incomplete. The list says so.

Fixed since: a list [names a write](lost-writes.md#receipts-from-queries) that only `AWAIT` or `OUTCOME` has acknowledged. And a repeated `GET` could show a merged row that a later
`in_doubt` read of its connection lacked. Such a read may lack a write, but a connection's reads must not go back in time, so that `GET` is now refused
(`TestOvertakenGetShowsNoRowThatALaterReadHasLacked`).

## Upgrades, passwords, takeover and the history

A model-written review by reading, by a model that wrote none of this code. It found no wrong answer, no path on which a revoked password
keeps working, and no client's text that reaches a terminal or a page unescaped. The duplicate detector's exact matches were imports.

| Finding | Change |
|---|---|
| `plan` probes every member and compiles every scope, but an administrator's took a slot of the changes' queue | It waits with the reports |
| The changelog gave no step for a program that compares a whole RESP error | Added. The Go client of 0.2.0 compares only prefixes |
| The transport's test of protocol version 1 had come to pass on a JSON error | `TestHelloOfAnotherProtocolVersionIsRefused` sends well-formed hellos |
| No test covered the user ID check of a takeover | `TestChannelRefusesAnotherUser` |
| The test of the alert rules accepted a node's metric on a router's page, and the reverse | Each name has its page |
| The simulator's oracle matched two messages, and would have skipped its checks after a rewording | It matches reason codes |

The other checks that changed from messages to reason codes are as strict as before. `TestLinkHasOnlyTheRightsOfItsUser` follows a change
of the product: a link could then store a value with a damaged body. [F46](bugs/f46-undecodable-value.md) ended that, which `TestDamagedValueIsRefused` covers.

Fixed since: a successor that was paused before `Ready` [blocked later takeovers](router-takeover.md#a-paused-successor), and
`upgrade status` showed the routers' IP addresses to any user.

## Full disks, moves and the last changed tests of `dab67d9`

Model-written, by a model that wrote none of this code.

| Change | Result |
|---|---|
| The log leaves half of the reserve to the store (fdf0629) | **Defect.** A leader with space used up the replicas' allowances, so no epoch could start after a failover, and reads stopped. [Fixed](store-at-scale.md): `TestWritesStopOnceAMajorityIsBelowItsReserve` |
| A compaction without space fails (65e743a) | **Defect,** which my reading had missed: a run with full disks crashed a node. [Fixed](store-faults.md#a-blob-file-without-space) |
| A router drains before a move (4640361); a trimmed entry starts a catch-up (66413fb); a paced read waits for the lease (fa224dc) | No defect |
| "Even after a failed mount, the cluster needs `recover`" | **Removable**, and [removed](rollbacks.md#recover-after-the-loss-of-the-only-current-log) |

| Changed test | Verdict |
|---|---|
| `recordOutdatedMount` (f58e404) | Too wide. It excused any image with a longer log, also one that stored nothing, as when the true disk's log was truncated at a fork. The process must now have extended the log. At f58e404, seed 34808698 passes with the narrower rule, and fails without any |
| Lost writes (8d16c20) | As strict: removing either condition of `translateVersion`, or the comparison of sums, fails a test. The golden record changed with its unreleased format. No test of the gateway covered the sums that it records; one now does |
| Reason codes (2fd9688) | Stricter. Each of the two messages has one source, which carries the code |
| The dashboard's hover, the digest's rows (df80c0e) | As strict: the same points, assertions and tolerance. A merged write gap can now only be overstated |
| The ported hint tests (826971c) | As strict: each of five removed safeguards fails a ported test. The simulator's cases now also require that a hint was found outdated |
| `TestSourceRestartsEndAttemptThatGainsNothing` (1cd7503) | As strict. The product now survives one restart, so the test makes two, and requires the same error and the same rows afterwards |

## The changes after `dab67d9`

By the same model, from the diffs. It did not read the split of `control.Node`, the overload controller or the benchmarks' tools line by line.

| Change | Finding | Outcome |
|---|---|---|
| Parallel reads | No defect. They rest on the gateway getting each view before the engine | That comment now says so |
| The handover in two stages | A deferred write crossed the link once per round trip | Such writes now wait for the successor |
| Two holders of a rebuild's log | A holder that restarted during the catch-up never pinned again | The target renews the pin |
| One state per replica; the store's partitions and value rewrites; compression in place; pipelined resubmissions | No defect | |
| Parentheses and line wrapping | The syntax trees are equal, but for one extracted variable | |

| Changed test | Verdict |
|---|---|
| The oracle lets a deposed leader send unconfirmed rows | As strict. It needs a clock fault, and fails if the rows reach a client |
| Three set-ups after the shared wiring (2a9223d, 340c279) | As strict: the assertions are the same, and each set-up now produces the condition that they check |
| `checkOutdatedStops` waits for the finalization (53b78ab) | As strict: the condition is the same, and nothing proposes a finalization after the heal |
| A catch-up from a slow source, with reads of 100 ms instead of 200 | Weaker. The earlier test still passed, and is restored. Two shortened rebuild tests also pass in their earlier form |
| A damaged blob file (14174db) | Stricter: it covers both kinds of rewrite |
| `TestOnlyAStarvedLeaderHandsOverForCPU`, with 75% of steal instead of 25% | **Weaker,** because the product changed on purpose: a leader with 25% no longer hands over. That affects only latency |
| The `lost_writes` checker includes queries (bd540cd) | Stricter: a complete list must now also have a write that only `AWAIT`, `OUTCOME` or `CANCEL` acknowledged |
