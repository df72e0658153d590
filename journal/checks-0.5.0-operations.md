# Checks of 0.5.0: import, encryption, the audit log and the diagnostics

A model-written check by reading the code and by scripts against real processes: three data nodes and a witness on four cores of a shared machine, with the data in memory.

## Found

| Bug | |
|---|---|
| [F695](bugs/f695-expired-line-keeps-older-row.md) | An imported line that had expired left the older row of its key |
| [F696](bugs/f696-audit-log-keeps-misplaced-password.md) | The audit log kept a password that was in the wrong position |
| [F697](bugs/f697-hot-keys-window-starts-at-boot.md) | `hot-keys` divided by the machine's uptime for 10 s after a start |
| [F698](bugs/f698-fault-suite-demands-final-errors-of-0.4.0.md) | The fault suite required final errors before `upgrade finalize` |
| [F699](bugs/f699-recovery-of-several-directories-not-repeatable.md) | `recover --in-place` with several directories could not be repeated |
| [F700](bugs/f700-table-estimate-multiplies-unflushed-rows.md) | A table's estimate multiplied the rows that awaited their flush |
| [F701](bugs/f701-killed-import-overwrites-later-row.md) | A delayed transaction of a killed import overwrote a later row. Fixed later, except for [deleted keys](bugs/f771-killed-import-creates-deleted-row.md) |

## Tried

| Area | Experiment | Result |
|---|---|---|
| Import | Six files of 120,000 lines for 40,000 keys, with `--rate`: with deletes, with `--if-absent` over 500 existing rows, and once under a unique index. Each was interrupted four to eight times and resumed as told: by Ctrl-C, a kill, a killed or paused leader, a killed gateway and a paused majority | Every table equalled the file's model. Each unknown outcome was resolved by the import's own cancellation |
| | 24 variants of a file, as editors and exporters save them | None was misread. Nine were rejected with the line and the cause |
| Encryption | Two recipients, content dictionaries, an index and a dropped table; a killed backup, a killed archiver and a failover. Every object and file name was searched for names, keys, values, password hashes and Zstandard's magic numbers | Nothing was found, also in the killed backup |
| | Four points by position and by time, an increment, a prune without a key, and a restore into a cluster | Each equalled the model, with either key. A missing or wrong key, or other recipients, gave an error |
| | 24 objects truncated, emptied or swapped, one at a time | An error, or the right rows if the restore did not need the object |
| Recovery in place | 51 recoveries of two directories with suspended, aborted and weak writes, each killed once or twice at a change of a directory | After F699, the same rows and indexes as without a kill. A repetition after the holder's change adds a loss record for the cluster that never ran |
| Audit log | Each event through RESP and HTTP, on a node and a router, from distinct addresses; line breaks and escapes in a name | Right, apart from F696 |
| | 80,000 distinct denials from 40 addresses in 103 s | 2.6 MB, with exact counts. A later change was in both files |
| Keys in reports | Users without `admin` on `*`, a revocation on open connections, and keys with escape sequences, invalid UTF-8 and bidirectional overrides | Denied, and quoted. `--json` leaves U+009B and U+202E unescaped, as JSON allows |
| Outages | 11 faults in 33 s, among them two failovers in a row, a stall and then a kill, and a crash and a pause of all nodes; compared with one client's gaps | All nodes listed the same intervals, each within 0.1 s of its gap, with the exception below |
| HTTP takeover | Eight takeovers and two killed leaders under 24 clients that add to counters | No error in 16,254 requests, and exact counters |
| | SIGTERM to the old router during a waiting write; a dropped user on one of its connections | The write got its receipt, and the router exited after 1.1 s. The user got 401 |
| Mixed cluster | From the released 0.4.0, back, forward and `upgrade finalize`, with a router, 2,000 writes/s, switchovers in each mixture and two killed leaders | No violation after F698, no error through the router, and identical replicas |

One leader was killed about 0.25 s after it began to serve, before the end of its outage had been collected. That outage and the next were then listed as one. The manual now says so.

**`hot_keys` and `outage` need no cluster version.** A leader of 0.4.0 ignores the call's field, and `hot-keys` is then refused with that cause. A node of 0.4.0 skips the records and leaves their files alone, so they were listed again after the second upgrade.
It relays none and records none, so the list of outages is incomplete for the time in which such a node leads.

## Review of changed tests

These are the changes of [the check of the test suite](checks-0.5.0-test-suite.md).

| Test | Verdict |
|---|---|
| The disk-fault sweep's repeated read | As strict for rows and loss records: a wrong or missing row fails at once, and so does any other error. It no longer fails on an election after the fence has lifted, which it never promised to detect |
| Its scrub interval | As strict. Only the holder is damaged, and only its passes are awaited |
| `TestUnresponsiveGatewayCausesResendsWithSameID` | Its assertion is stricter, since the duplicate must arrive during the stall. With 30 instead of 400 writes a second it covers fewer concurrent resends |
| `TestDeletedRowsLeaveNoText...` | As strict. A majority of its two data nodes is both |
| `TestExportNamesTheRefusedRenewal...` | As strict. Its assertions are unchanged |
| `TestUnknownWriteDoesNotFollowALaterUsersWrite` | Stricter: the write has provably left the router before its user is dropped |

## A flaky test

`TestReadReplicaServesItsOwnReadsAndRepairsItself` failed 16 of 60 runs, five at a time on four cores. It paused the voters about 0.2 s after a restart of the read replica.
In the three instrumented failures that node had applied everything, but lacked the cluster's time, which takes two heartbeats. Without it a node forwards its reads by design, so the test's earlier `AT` read had not proved its precondition.
The test now waits for the node's `quorate_clock_offset_seconds`. Its faults and assertions are the same, and it passed 60 of 60 such runs.

## Not tried

- The dashboard in a browser. By reading, it inserts keys only as text nodes.
- Encrypted objects in S3, `archive_identity`, and the rotation of the audit log at 100 MiB.
- An import whose own cancellation fails.
- TLS in the mixed cluster and in the takeover.
