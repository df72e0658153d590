# F385: a healthy leader resigned for its replicas' slow links

**Found by** a model-written check of the [stalled leader](../stalled-leader.md). It was never released. `TestLeaderStaysUnlessItsOwnLinkIsTheLimit` has these faults, but writes under `async`, which keeps any leader.

**How it showed.** Under `majority`, with the replicas' links at 0.8 times the write rate, the only node with a fast link resigned, and elections then avoided it. Up to half as many writes succeeded as without any resignation.

**Cause.** The leader sees the same lags whichever end of the links is slow.

**Fix.** If the log still advances, the [successor check](f383-resignation-without-a-successor.md) has a rate: the peak of the log during the stall. Each replica spreads one second of that over its peers, and passes if a majority answers within a second.
The probes of [F59](f59-saturated-leader.md) compared a candidate with the leader, and an idle link always looks better than a full one. This one compares it with the demand, and runs only when writes fail already.

Nine nodes in the simulator, 6,201 `majority` writes in 60 s, three seeds. Each cell has the successful writes, and the elections. Link rates are relative to the write rate.

| Links | No resignation | A check without a rate | **With the rate** |
|---|---|---|---|
| All replicas 0.8 | 3,669 to 3,806 | 1,677 to 3,114; 1 to 3 | 3,160 to 3,495; none |
| Six replicas 0.7 | 3,744 to 3,798 | 3,042 to 3,325; 3 | 3,422 to 3,548; none |
| All uplinks 0.4 | 246 to 312 | 208 to 230; 2 to 4 | 254 to 262; 1 to 2 |
| All uplinks 0.9 | 773 to 990 | 418 to 642; 3 | 745 to 1,072; none |
| All uplinks 1.5 | 3,455 to 4,774 | 2,771 to 3,178; 2 to 3 | 2,574 to 3,387; 1 to 2 |
| The leader 0.8, the others 3 | 536 to 773 | 5,807 to 5,884; 1 | 5,844 to 5,859; 1 |

The first version probed every 10 s, and the gateways' connections too. It held no election in the first row either, but its probes took 30% of the writes. They are now 30 s apart, within one epoch ([F417](f417-stale-successor-answers.md)).

**What remains.** Equal links that carry the log once, but not with the overhead of relays, still pass. Twice the rate would exclude them, and was not built: a successor that is wrongly refused costs 5,000 writes in this table, and a needless election about 1,000.
Links so slow that the log stands still for 1.5 s count as blocked, and get the check without a rate. A probe has at most 4 MiB, so the check is lenient above that many bytes a second for each peer.

**Test.** `TestLeaderStaysIfNoSuccessorCarriesTheLog` in the simulator.
