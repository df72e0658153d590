# F56: lagging replicas shared one source, and never caught up

**Found by** a model-written test of slow links. The two further causes were found by the check that was written for it.

**How it showed.** Nine nodes with 1 MB/s of writes on links of 2.5 MB/s. After a disk stall of 2 s in two groups, four to seven replicas stayed behind one or two peers for good. In half of the runs every `majority` write stayed refused.

**Cause.** In the choice of a source, the present one outweighed one without a feed. Any live peer outweighed the leader and every replica that was catching up, however many it fed. Nothing looked at whether a feed was fast enough.

**Fix.** The present source keeps its weight only for a partly copied checkpoint, so feeds spread over the live peers. The leader also compares, each second, the bytes that a replica has received with those that it has appended.
Below 110%, unless its lag has fallen by a tenth of that time, the replica moves to any node without a feed: a live peer, the leader, or a replica that is catching up itself. So there is always a chain with one feed per link. The leader checks that the sources form no cycle.
A source that was too slow for a single feed is avoided. If the replica's own link is the limit, it tries each source once, and again after 10 s, 40 s and so on.

The lag alone would not do as the measure: refusals hold it at 1 s, and without load it grows while the backlog shrinks. Bytes alone would not do either: a replica's confirmations resume suspended writes, so the log grew with the feed, and in 4 of 120 seeds the replica changed its source for ever. Counting a second without a received byte as too slow failed `TestCatchUpConvergesBehindLongMessages`, where one frame takes that long.

**The check** is `requireConvergence` in the simulator: with the load running, within 30 s there must be 4 s in which every replica streams, no fence stands, and every write succeeds within 500 ms. With random faults on nine equal links it found:

| Cause | Fix |
|---|---|
| The backlog after a failover waited on the leader's link. The relays, which had no shard yet, counted as unreachable, and all eight replicas were fed directly for 10 s | A relay's silence counts from when it has echoed a later timestamp, and must outlast three times the shard's way to it. Ending the direct feed when a late shard arrives was not enough, since it starts by sending every chunk to every replica |
| Refusals lowered the log rate, so the fan-out returned to `direct` during the backlog, or just before the gateways' resends | No earlier route while most replicas lag. A route is left as soon as the bytes of an interval exceed its limit |
| One replica became the only relay: it had its chunks first, so the others seemed to have failed | A failed node is told by the time since its last confirmation, not by its lag |
| Reports of lost writes | [F57](f57-internal-writes-on-slow-links.md) |

The simulator's limited link gave each connection one message per turn, which starves heartbeats beside bulk transfers, and caused failovers that TCP would not. The new cases let a turn hold several messages. The earlier cases keep the harsher model.

**Cost.** The leader may feed one replica's backlog. A replica whose own link is too slow changes its source a few times, each for a round trip. A replica that no relay reaches is fed directly some 100 ms later.

**Tests.** `TestClusterConvergesAfterDirectedFaults`, `TestClusterConvergesAfterRandomFaults` and `TestBurstOnTheLeadersLinkBypassesNoRelay`. Without this fix and those of F55, F57 and F86, 13 of the 15 directed runs failed, and 6 of the 9 random runs with nine nodes.
