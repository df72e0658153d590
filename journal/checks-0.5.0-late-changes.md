# A model-written check of the last changes of 0.5.0

The model that ran this check wrote none of these changes. It read the code for most of its 20 minutes, and ran the experiments below on eight cores of a shared machine.
It found no lost write, wrong answer or leak.

## Review

| Change | Why it holds |
|---|---|
| [Groups of partitions](feed-partition-groups.md): skipped changes | A command starts at the earliest cursor of its watches. A cursor moves back only while no command selects it, and a watch that cannot keep its changes is removed, so its consumers fetch from their own cursors |
| Their saved cursors | A batch holds only positions that consumers have sent. The node saves an applied position that is not before the saved one, and each put requires its row's version. A second `PARTITION` cannot move a mask, because a repeated option is an error |
| Their users | The keys of watches and batches include the login, and the node checks the consumer's owner |
| `Contact.UniqueTables` ([F647](bugs/f647-duplicate-overtakes-a-read.md)) | The flag needs a unique index, which needs cluster version 5. A node or router of 0.4.0 blocks `upgrade finalize`, and is refused after it. The encoder has no version check of its own |
| `Loop.RunAfterPass` | Larger flushes already ran outside the loop. A revocation takes the connection's `flushMutex`. A shutdown and a takeover wait for the pipeline's weight, which a flush releases after its write. A stopped loop still runs the tasks of its last pass |
| `separateJoiners` ([F699](bugs/f699-recovery-of-several-directories-not-repeatable.md)) | It applies only until the recovered cluster has had a leader. A directory that it sets aside already belongs to that cluster, or passes the check of `--join` |
| Permits for large rows ([F715](bugs/f715-ranges-over-large-rows-outside-the-budget.md)) | A range takes one permit at most, and takes the read locks of the store and the snapshot before it. A waiter holds no exclusive lock, and no holder waits for a drain |

## Experiments

| Experiment | Result |
|---|---|
| A new router with three nodes of 0.4.0 | Each `CHANGES` gets `REFUSED`, with the advice to upgrade the nodes first. Those nodes themselves answer `PARTITION` with a syntax error |
| A router of 0.4.0 with a cluster of version 5 | The nodes refuse its link |
| A user whose watch covers a cursor names another user's consumer | `NOPERM`, and the saved cursor stays |
| The store's model and history tests in both formats, with one permit that every row needs | They pass four times. So do, once, the tests that close the store or its snapshots during a rebuild or a collection |
| The tests of revocations and shutdowns in `respserver`, five times with `-race`; those of takeovers, once | They pass |

## Changed checks

| Check | Verdict |
|---|---|
| `checkFailedBuilds` ([F705](bugs/f705-build-failure-of-an-unapplied-write.md)) | Looser only in a run that ends by waiting for `recover`. There it accepts any undecided write as the cause, even one that has not committed |
| Final errors in the fault suite ([F698](bugs/f698-fault-suite-demands-final-errors-of-0.4.0.md)) | As strict on a new cluster, whose status has version 5. A run that starts at version 4 checks none, even after `upgrade finalize`, and no longer resends refused writes promptly |
| `TestReadReplicaServesItsOwnReadsAndRepairsItself` | As strict. It only waits for one more condition |
| `TestRouterSpreadsPartitionsAndLeavesEachFrozenReplica`, `TestLateProbeMovesOnlyTheConsumersOfItsStandby` | The assertions are the same, but both now use 512 partitions. That follows the design: one node serves all of a table's partitions if there are at most 64 |
| The monitor's tests after [F733](bugs/f733-first-hold-ignores-the-stalls-interval.md) | Stricter. A gap counts only until the allowance has refilled, so `getMinHold` is at most 8 s |

## Remaining weaknesses

- **Without the owner's check in `savePartitions`, the feed's tests of groups and partitions still pass,** and it has no mutation. Only the third experiment fails then.
- **No test asserted that the fault suite sets `FinalError`.** If the status lost its cluster version, that check would have ended silently. `TestHistoryMarksRefusalsAsFinal` now does.
- **A range that waits for a permit keeps its read worker.** The leader's prefetch uses the same 64 workers, so a flood of large ranges can delay writes that must read a row. A waiter also delays the drains that wait for reads in progress.
  This needs a budget below 3 GiB. It comes from reading the code, and the delay was not measured.
- **`hold.isRepeated` is now also true for a first hold that includes a gap.** Two stalls of 300 ms, 2 s apart, gave a hold of 2.8 s with a `repeatCount` of 0. `GetHold` reports such a hold, and a next leader inherits it as a repeated one, which a further fault renews for 13 s.
- If the earliest cursor of a group cannot be read from the disk or the archive, every partition that waits on that command gets its `REFUSED`. Their retries use their own cursors. This comes from reading the code.

## Not tried

A recovery in place on real processes, new simulator seeds, and a router of 0.4.0 that is connected during `upgrade finalize`.

## The fixes of F647, F394 and F701

A model that wrote none of them read these, and found [F831](bugs/f831-import-reads-on-one-connection.md) and [F832](bugs/f832-import-repeats-a-conflict.md), and no wrong answer. F647 and F394 were only read.
Every creation, drop or failure of an index raises the catalog version, and it is zero until `upgrade finalize`, so no router or node of 0.4.0 gets the new field before then.

On real processes, these imports gave the expected rows or counts:

- Against this release and against 0.4.0: a file with repeated keys, deletions and expired rows, also repeated, resumed and with `--if-absent`; and rows that expired during the import.
- Against this release: a user with only `write` on the table; three concurrent imports of one file; small rows over 2,500 rows of 1 MB; and five kills and two pauses of the leader.

Two costs remain. A table that is fenced only for `ASYNC` writes refuses an import, which 0.4.0 accepted. And before F831's fix, an import over existing keys took 267 s to stop after the cluster had lost its majority, probably because its reads were refused 128 at a time. That was not measured again.
