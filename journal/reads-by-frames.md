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
