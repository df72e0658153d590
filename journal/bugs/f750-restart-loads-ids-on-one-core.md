# F750: a restart loaded up to 6 million request IDs on one core

**Found by** `run-faults.sh`. Five of ten kills had under 97% strict receipts outside the fault, which ends 4 s after the replica's restart. Four of the five were the second kill on their cluster.

**Cause.** The guess was the catch-up or a hold of the monitor. The logs showed neither: on three nodes, `strict` was restored 1.9 to 2.3 s after `started` each time.
But `started` came 0.3, 0.9 and 1.9 s after the process began, as the cluster took more writes. Stack samples put three quarters of that in `loadRequestIndex`, whose segments had at least 6 million log indexes.
The main job needs 67 s to write that many, so in a short run one core loaded them all. The catch-up then has that time to make up too.

**Fix.** A segment has at least 1 million indexes. There are still at most 17, so a node with over 100 million IDs starts as before.
Until the loaded filters expire, a lookup of an ID searches up to 14 more of them, at about 0.1 µs each by [the index's benchmark](../request-index.md).

Two kills of the main job in a row, after 22 s of load, on one cluster for each length. The machine had 32 cores and at most 0.1% steal. Times are from the start of the process.

| Least segment | Until `started`, s | Until `strict` is restored, s | Strict outside the fault, % |
|---|---|---|---|
| 6 million | 1.3, 2.1 | 4.1, 5.1 | 97.88, 68.49 |
| **1 million** | 0.7, 0.8 | 3.1, 3.3 | 100, 100 |

With three nodes and the generator on five cores, the last start fell only from 2.0 to 1.3 s. A restart with a full retention of IDs was not measured.

**Not built:** loading in the background. A replica needs no IDs to confirm a frame, but apply inserts and expires them, and a node could be elected before it has them.

**Test.** `TestOpenLoadsTwoMillionIndexesInSeveralSegments` (`internal/storage/kvstore`).
