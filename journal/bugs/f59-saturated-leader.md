# F59: a leader with a saturated link kept leading

**Found by** a model-written test of slow links.

**How it showed.** With 1 MB/s of writes and a leader's link of 1.5 MB/s, most writes failed for a minute or more beside eight unlimited links. `switchover` was refused, and `status` blamed each replica's link.

**Cause.** A successor had to be live, that is within 500 ms of the leader's log, and the leader's own link keeps every replica further behind. The placement probe times only heartbeats, which a link that queues each connection separately does not even delay.

## Status

A peer can feed any replica. So if every replica lags, and at least two have no cause of their own, the leader's row says that its link or its CPU is probably saturated, and theirs that they wait for it.
The first text named only the link, although a leader that lacks the CPU to send its log has the same lags. The sockets' backlog would not tell the two apart behind a proxy.

## The automatic handover

| Option | Result |
|---|---|
| Any node that answers pings much faster is a candidate | Built and undone. Every idle link looks faster than a full one, so a burst on equal links stopped the cluster ([F136](f136-needless-handover.md)), and leadership oscillated ([F137](f137-handover-backoff-lost.md)) |
| Require a backlog in the leader's sockets | Not built: behind a proxy, those bytes count as waiting for the peer's process |
| Compare the candidate's bandwidth with the present delivery rate | In the simulator that rate fell to 0.12 MB/s on a full link of 0.32 MB/s, which carried frames that replicas discard after a change of source. Equal links could have passed |
| A link probe against the peak delivery rate, and the same transfer from the leader as a control | Built (79808cd4) and undone. It handed over between equal links ([F192](f192-link-probe-needless-handover.md)), and never between distant groups ([F198](f198-link-probe-round-trip.md)) |

In that probe, the candidate sent half a second's worth of the delivered log to a peer. It needed three times the delivery rate, and 1.5 times the append rate. The leader then sent the same, and stayed if it was nearly as fast.

## The successor's backlog

The successor needs the whole log, or it loses the election. The first fix of `switchover` stopped all requests for that, for up to 10 s. Now the leader refuses writes and serves reads until 0.5 s of backlog is left, and stays if that takes over 10 s.
With 1.5 s instead, one run's estimate was wrong by half, the last stage took 3.1 s, and 49 reads were refused.

`switchover` first refused a node that needed over 10 s at its own recent rate. That rate is only its share of the full link: in the simulator the estimate was 5.6 to 14.1 s for handovers that took 3.6 to 4.3 s, and 8 of 32 seeds were refused.
It now refuses only if the delivery rate of all replicas together is too low as well. So a hopeless switchover is more often tried, and then cancelled after about 1 s ([F245](f245-switchover-that-cannot-finish.md)).

## Measured with the link probe

Nine nodes on a busy machine, with 1 MB/s of writes through another node.

| Case | Result |
|---|---|
| `majority`; the leader's link has 1.5, 0.9 and 0.4 MB/s (with the 1.5 s stage) | Another node led after 8.7, 8.8 and 3.4 s. Whether the last was a failover was not recorded |
| `majority`, 0.9 MB/s | Writes were refused for 3.0 s, and all requests waited for 0.2 s. No read failed |
| `async`, 0.9 MB/s | The same took 6.0 and 0.5 s. No read failed |
| The scripts of F136 and F137, four runs each | All pass. No request of the burst failed |
| No limit, and more `async` writes of 50 KB than the nodes' CPU allows, one run | Three probes, no handover and no error |

**Cost.** `ASYNC` writes that a saturated leader would have accepted are refused during a switchover.

## The fix

A sound probe needs the capacity of the leader's link, and so a count of everything that its machine sends, and evidence that CPU is not the limit. The fix has no probe:
the leader resigns once writes fail, and its successor is the test. [The stalled leader](../stalled-leader.md) has the rules and their measurements.

**Tests.** `TestLeaderOnASaturatedLinkIsReplaced` and `cases_saturation_test.go` in the simulator; `TestBurstOnEqualLinksStopsNoRequest` and `TestSwitchoverLeavesASaturatedLeader`.

## Weak writes

That fix left a leader in place while any weak write committed, however many stronger ones failed. It also needed a lag of 1 s, which the admission control prevents by refusing writes: at 90,000 writes/s on a link of 25 MB/s, the leader stayed and a third of the writes failed.

Now [the share of the writes that fail or are late](../failing-leader.md) decides, with a lag of 150 ms, and that leader is replaced after 1.7 s. While the log is blocked, one failed write is enough.
The successor must send 1.5 times what the leader's link has carried, replies included. That is the probe that F192 had found unsound without such a count.

**Cost.** The tables of weak writes that only the old leader holds are fenced until the merge: for about 1.5 s in the simulator, after 2.5 s of `ASYNC` writes. If that fence would expire, or if weak scopes still serve nine tenths of the writes, the leader first probes the merge's connections, and stays if they fail.

**Tests.** `TestWeakWritesDoNotKeepALeaderWithABlockedLog` and `TestStalledLeaderStaysWhileItsSuccessorWouldDeclareWritesLost`.

A link that delays only the requests remains, as [F1241](f1241-leader-with-slow-inbound-link-stays.md).
