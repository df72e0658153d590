# Frames confirm a read's epoch

**Problem.** A default read waits until a majority has confirmed the epoch after its arrival ([clocks.md](clocks.md)). A busy leader asked every 2 ms: through its control loop, to nine members, and back.
That was 4,400 messages a second in each direction, beside 6,300 confirmations of frames that prove the same.

**Decision.** A frame that was cut after the read arrived confirms the epoch once it is safe, and the members that lack it are no majority. `engine/framewindow.go` has the argument.
A busy leader starts a query only if its last confirmed frame is over 4 ms old, so slow disks and long links work as before. An idle leader still asks at once, because a query needs no sync.
A write with a TTL still needs a query, which carries another member's wall clock.

| Option | Verdict |
|---|---|
| The safe index alone | Not built. One of two data nodes can have a log grant of its own. No scenario was found in which it then has a successor, since `declare-lost` refuses that case, but reads should not rest on this |
| Half of the members alone | Not built. The control plane changes its quorum in step with the leader's control loop, and the engine's copy can be older |
| A confirmation on receipt, before the sync | Not built. It doubles the replicas' messages |

**Gain.** Nine nodes and six routers on tmpfs, 90,000 writes/s, on a quiet machine; runs of 5 s on one cluster, switched between runs.

| Confirmation | The leader's CPU per write, µs | p50; p99, ms |
|---|---|---|
| Queries | 42, 41 | 6.9, 5.6; 20, 15 |
| Frames | 39, 38, 36 | 7.1, 5.6, 6.5; 29, 14, 20 |

So it saves about 3 µs on the leader. No change of latency shows.

**Tests.** Two tests had withheld every confirmation by blocking only the queries. `TestReadWaitsForAConfirmationOfTheEpoch` now stalls the replicas' disks too, and releases the read in each way.
`TestOnlyTheSessionOfAWriteUnderATableGrantWaitsForItsRound` shows by the log's order that the other sessions have not waited.

## Concurrent reads without writes

A leader is busy only by its waiting writes, so on a fast network nearly every read had a query of its own (F316). A round now starts at least `batch_interval` after the last one, if a request arrived while that one was unanswered.
The table has the leader's messages for each request in the simulator, with a round trip of about 0.2 ms.

| Data nodes; requests/s | Write | Read, before | Read, now |
|---|---|---|---|
| 9; 3,000 | 15 | 15 | 12 |
| 9; 10,000 | 6.0 | 8.9 | 4.4 |
| 30; 3,000 | 87 | 51 | 42 |
| 30; 10,000 | 14 | 30 | 14.5 |

Those reads take 0.10 to 0.17 ms longer, and one client's consecutive reads do not. Asking only the fastest majority would save a third at every rate, but waits for a retry whenever one of them stalls; it was not built.

On real processes, reads still cost the leader more CPU than writes. At 3,000 requests/s it used 0.83 cores for reads and 0.70 for writes with 9 nodes, and 0.73 and 0.58 with 30. That is one run, on four cores of a shared machine.
The writes saturated those cores, took 8 and 27 ms, and so shared larger frames. The whole cluster used less for reads: 1.9 against 2.6 cores, and 3.1 against 3.4.

## Queries to the fastest members

A profile of those reads had two thirds of the leader's time in sending the queries and receiving the answers. So a query now goes to the members that answered the latest query or heartbeat first: a majority and one spare, which is 6 of 9 peers, or 16 of 30.
It goes to all if the last one is unanswered or took over 1 ms, and is repeated to all after 2 ms. The recipients affect no argument for safety.

| Data nodes; requests/s | Messages for a write | For a read, before | Now |
|---|---|---|---|
| 9; 3,000 | 15 | 11.7 | 7.9 |
| 9; 10,000 | 6.1 | 4.3 | 2.8 |
| 30; 3,000 | 90 | 41 | 21 |
| 30; 10,000 | 15 | 14.8 | 7.6 |

On real processes a read now costs about as much as a write, and **not less**. Nine nodes and a router had four cores of a shared machine; the figures are the leader's µs for each request, in two alternated runs.

| Requests/s | Write, before | Read, before | Write, now | Read, now |
|---|---|---|---|---|
| 3,000 | 285, 285 | 340, 298 | 293, 291 | 301, 314 |
| 10,000 | 80, 67 | 100, 98 | 82, 82 | 84, 90 |

The reads took half as long as the writes, so fewer of them shared a round. Those cores were also saturated, which probably made many queries go to all members.

The messages are from the simulator. Without the spare, each stall of one recipient would delay reads by 1 to 2 ms; that was not built. If two recipients fail together, one read waits 2 ms, and the next query has other recipients.

## A frame counts on receipt

The first table rejected a confirmation on receipt, because it doubles the replicas' messages. But each confirmation has always carried the index that the replica has *received*, also in release 0.4.0.
The proof needs only that the replica has reported the frame before its seal, and not that the frame is on its disk. So the confirmation of one frame now proves the epoch for the frames that have arrived during its sync, at no cost.

"Safe" became "its receivers meet a log grant". A successor must cover that grant, so one of them has sealed its log by then, and a node reports nothing after its seal.

In the simulator, with nine nodes, syncs of 1 ms on average and 10,000 writes/s, a read's mean latency fell from 2.65 to 1.30 ms, while a write under `majority` takes 2.9. On tmpfs a sync is free, and the main job's reads took 3.7 ms before and 3.8 after. It was not measured on a disk.

`TestReadWaitsForAConfirmationOfTheEpoch` had withheld the frames' confirmations by stalling the disks. It now drops the replication messages, and releases the read while the disks stay stalled.
