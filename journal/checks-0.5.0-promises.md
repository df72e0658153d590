# Checks of 0.5.0: recorded clients against each promise

A model that had written none of the code ran this check, on four cores of a shared machine. It found no lost write and no wrong answer.
Its review of the last changes found one endless loop, [F820](bugs/f820-import-repeats-an-oversized-transaction.md), which is fixed.

## Method

The recorder and the checker extend those of [the earlier histories](checks-0.5.0-histories.md), and share no code with the product. About 30 connections pipeline commands to real nodes, read replicas and two routers.
The checker replays the committed requests in version order on its own model of rows, patches and indexes. It compares every reply with that model, and searches the graph of dependencies and real time for cycles.

Each run draws its topology, faults and settings at random, and has 45 s of overlapping faults. `write_buffer` and `block_cache` are 1 MiB. Some runs use `trust_clocks`, `parallel_reads`, `relay`, another fan-out, users, or one loopback address for each process.
In 59 of the 83 runs, the disks are a FUSE file system that drops or tears unsynced data and directory entries, fails operations, and fills up. The nodes removed 3,553 value files there.

| Commit | Runs | Commands | Commits |
|---|---|---|---|
| 9432d67a | 16 | 1,240,162 | 221,727 |
| c0ebe92f | 29 | 1,757,026 | 317,935 |
| fb9bc67c, mostly with lost leaders | 15 | 1,319,951 | 203,133 |
| 5dcc08a5 | 23 | 1,699,799 | 326,881 |

The runs had 3 to 9 voting data nodes; 16 had nine and a witness. Of the 4,387 faults, these are the main kinds:

| Kind | Count |
|---|---|
| Kills and stops; pauses and frozen clocks; stalls of under 0.5 s | 225; 172; 1,670 |
| Partitions and one-way blocks; cut connections; faults of routers' links | 92; 97; 132 |
| Slow majorities followed by the leader's failure; switchovers; promotions and demotions | 234; 616; 40 |
| Power losses; disk errors; full disks | 260; 78; 58 |
| Wiped disks; old images; damaged files | 212; 32; 8 |

## Promises

| Promise | Source | Check | Count |
|---|---|---|---|
| A receipt states the rule that was met, and never one below the floor | Brief, P1, P2 | `confirmed_by` meets the rule, which is a step of the scope. No confirming node was down throughout | 1,202,205 receipts |
| One node accepts writes at a time | Brief, P3 | An epoch has one leader, a position has one request, and the graph has no cycle | 901 epochs |
| Replicas apply the leader's order without gaps | Brief, P4 | Every node's final rows equal the model's, and `verify` passes | Every run but those that ended in `recover` from voters |
| A write is lost only with all of its copies | Brief, P5 | Every acknowledged write is in the feed, unless destroyed disks meet its rule and include all of `confirmed_by` | 143 were lost so |
| Clients are told which writes are lost | Brief, P5 | `LOSSES` covers each, and no survivor. A complete list has each | All 143 were covered. 98 were listed, and the others' lists said that they were incomplete |
| A resubmission replaces no newer write | Runbooks | No client has written its keys since the loss | 9 writes, with 3 patches |
| Transactions and default reads are strictly serializable; a connection keeps its order | Guarantees | Replay, cycles and the order of each connection's keys | 2.8 million vertices |
| An ID takes effect at most once, and never after a final error | Guarantees | Resends, `CANCEL` and `OUTCOME` agree with the request's fate | 302,487 `REFUSED` and `ABORTED` |
| `STALE`, `AFTER` and `AT` return what they promise, on read replicas too | Guarantees, read replicas | Each row is of an allowed state, and a reply is of one state | 923,155 reads |
| No row expires early | Guarantees | Each expiry follows its `TTL` | 89,682 |
| Patches are atomic, and keep the other fields' text and the `TTL` | Documents | The row equals the model's, byte for byte | 144,348 |
| `IF` holds at the commit, and every conflict has a cause | Documents | Some state during the request gives that reason. `NOW` is tested only to within a minute | 27,988 committed conditions; 334,603 conflicts |
| A query returns exactly the matching rows, in order | Indexes | Rows, omitted rows, cursors at a snapshot, `COUNT` and `SUM` | 323,511 queries |
| A unique index has no duplicate, and refuses none falsely | Indexes | Each write is checked, and each `duplicate` needs another row | 226,755 writes; 97,569 conflicts |
| An index that is built online is complete | Indexes | Indexes of 8,000 changing rows are built and dropped throughout. Only the unique one may fail, since its rows have duplicates at times | 220 ready, 209 failed; 34,345 queries |
| The feed is whole and ordered, on every node and in each partition | Feed | Every page equals its part of one sequence, which equals the model's writes | 361,306 pages, 91,883 of partitions |
| A backup is one state with every earlier receipt; an archive reaches any position | Backups | Exports of full and incremental backups, taken during the faults, equal a prefix of the feed | 77 backups; 64 positions |
| `recover` from read replicas keeps what they hold, and names the rest | Read replicas | All voters are killed under load, in some runs with a power loss of the survivors. Rows, totals, an index, `LOSSES`, `AWAIT` and resends are compared | 37 recoveries; 50,288 writes kept, 7,528 lost and reported |
| `recover` from voters keeps every write whose rule they share | Guarantees, backups | From random minorities, by copy and in place. Indexes equal their tables | 49 recoveries; 266,166 key writes |
| A power loss, a full disk or a collection damages no store | Storage | No node reports damage without an injected one | Every run after the first 16 |

Between a lost write and the next epoch, 34,368 reads were checked only for their values. Reads marked `in_doubt` are not checked for their age. One ID of a fenced write was reused, which the guarantees allow.

## Alarms

Eight runs raised an alarm, seven of them among the first 16. Each was traced in its record and logs.

| Alarm | Runs | Judgement |
|---|---|---|
| A snapshot was `LOST` on a running node | 6 | The node had had a full disk, a repair or a rebuild, as documented. The checker now knows those periods |
| A connection's order was broken | 1 | The checker took the receipt of a lost write for that of its later resend |
| A restore to a position had a later row of the feed | 1 | That write was suspended at the position, which a restore [includes](point-in-time-recovery.md#suspended-writes) |
| Three commands had no reply for 10 s | 1, one of the six | They used keys of a scope that waits 6 s, across a failover. The cores were saturated, and lease renewals took up to 2 s. What each waited for was not traced, and the check is unchanged |

## The release candidate

A further 34 runs checked 0a16eb6f. They are not in the tables above. The 33 that passed had 2,440,731 commands, 477,245 commits and 2,554 faults, of which 125 were power losses.
Sixteen acknowledged writes were lost with their disks, and all were listed. The other run ended with "the cluster does not recover".

That run had four data nodes and a witness, and two of its faults overlapped:

| Time | Event |
|---|---|
| 4.8 s | The leader a1 and a2 are cut off |
| 5.0 s | b2 leads with b1 and the witness. It then opens the log grant `ALL OF HALF THE DATA NODES` for b1 and b2 |
| 6.9 to 7.1 s | b1 and b2 are killed and wiped. a1 and a2 learn of that epoch only at about 10 s |
| 10.5 s | b1 joins as a new incarnation. b2 never does, because its old disk may hold the only current log |
| 80 s | All five nodes run, and there is no leader |

This breaks an [assumption](../docs/guide/guarantees.md#assumptions): while half of the data nodes hold the only current log, that half keeps it. The cluster then stops until `quorate recover`, as it did.
The harness expects every run without `-destroy` to heal by itself, and it wipes half of the data nodes without looking at the grants. It is unchanged.
The lag limit of 19f9c5d4 had no part in it, since no node was added or promoted.

The record of that run, 27,126 commands, is **not checked**. The checker needs the final feed, which a cluster without a leader does not serve, and the disks were not kept.

A script then produced the same state on the same build, in one run: pause a1 and a2, write on b1 and b2, and wipe both. `declare-lost b2` changed nothing. `recover` from a1 and a2 kept the earlier write,
reported the later one's epoch in `LOSSES`, and the new cluster committed under `all`. But neither `status` nor any log named `recover` in that state, which was [F875](bugs/f875-status-omits-recover.md).

## The checker can fail

It rejects all 29 corruptions of a valid record, two of them under another check's name. It also detects seven defects in a copy of the product:

| Defect | Detected as |
|---|---|
| The log is not synced | No recovery after a power loss |
| A value file is not synced; a census ignores snapshots | Damage without a fault |
| A patch keeps its result after the row has changed | Wrong rows, conditions and cycles |
| A duplicate is accepted | Two rows with one unique value |
| A query, or a build, ignores unapplied writes | Missing and outdated rows |

The two defects of the value log passed at first. The checker then got its check of the nodes' reports, a writer that makes garbage, and scans of old snapshots.

## Review

About a third of the time went into reading code that is new since 0.4.0, for a case that breaks one promise. It covered index writes, builds and queries, the patch editor, the value log's census and files,
the row cache and the record index, the feed's cache and the routers' watches, `recover` with a lagging control state, resubmissions, the mirror, and the last day's changes of the gateway, the import and the write buffer.

## Not checked

- HTTP, TLS, the Go client's retries, rights and revocations, S3 and encryption.
- Additions and removals of members, upgrades, `--log-dir`, forgotten request IDs, a trimmed log, and the errors of `CHANGES`.
- Nested fields, `move`, `copy` and decimals in patches. [Another check](checks-0.5.0-documents.md) has some.
- A cluster that runs from a restored backup: only exports were compared. It is not known whether any `recover` merged a fence.
- Latency, the monitor's transitions, and loads above a few thousand commands a second. The resubmissions are too few to say much.
