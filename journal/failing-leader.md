# Replacing a leader that fails writes

## The problem

About ten triggers could end a leadership, and each watched a proxy: a wait for a CPU of 200%, a store pressure for 10 s, a lag of 1 s, a full disk for 2 s. None was the share of the writes that fail, and refusals remove the load that the proxies measure.
So a leader stayed without memory ([F960](bugs/f960-leader-without-memory-stays.md)), with a wait of 192% ([F870](bugs/f870-starved-leader-stays.md)), or while one weak write committed ([F59](bugs/f59-saturated-leader.md)).
The same proxies moved the leadership between equal nodes, because an idle node always looks better than the one that has the load.

## The decision

The question has two parts, which the triggers had mixed.

1. **Do writes fail?** One measure answers that: a tenth of the writes of 250 ms are refused, aborted or late. Only a gateway sees the writes that it refuses or holds, so it reports them in its batches.
2. **Would another node do better?** Failures do not say that, since an overload or a slow scope causes them under any leader. The evidence is per resource, and compares capacities, never loads.

| Resource | Evidence | Why the load does not fake it |
|---|---|---|
| Disk space, memory | The replica's own report | For memory it can; see the last rule below |
| Disk speed | The replica stores and applies the same log in time | Both do the same work |
| CPU | Cores available: those used plus the idle ones among the allowed CPUs, less their steal, up to the quota | Equal nodes have equal sums, whoever leads |
| Link | The replica sends 1.5 times what the leader's link has carried during the stall, replies included | A full link carries its capacity |
| Latency | The placement probe's delay, unless the leader has no CPU time left | It can, on full links that queue the heartbeats |

If the evidence was wrong, the successor's writes fail too. It then stays for 2 minutes, unless they stop failing for 5 s.

Gone are the triggers for starvation, store pressure and a full disk, the veto of weak receipts, and the two cases in which a slow log needed 15 s. The triggers for latency and lasting steal remain, because they act before any write is late.
So does the resignation after a log write of 2 s, which needs no probe.

## Options

| Option | Result |
|---|---|
| Hand over on the symptom alone, with the successor as the test | Not built. Every overload, and every client with a slow scope, would cost an election |
| Count a late write when it is answered | Not built. A stuck leader answers none. A write counts as late from its arrival, until a timely answer takes that back |
| A candidate burns CPU to show what it can get | Not built. Eight replicas would do so during an overload, and on a shared machine they would starve the leader |
| `GOMAXPROCS` as a node's capacity, as before | It is at least 2 under any quota, which is why nodes with 0.3 cores took turns. The quota is now read from the control group |
| **Late writes count where replicas are near** | From 40 ms of round trip on, a healthy cluster's writes can take 100 ms, so only failures count there |

## What went wrong on the way

| Mistake | How it showed | Change |
|---|---|---|
| A rate probe of one second, at the higher rate | After one burst on equal links, the simulated cluster converged in 15.8 s instead of 3.4 | 250 ms, after a tiny probe that measures the round trip: 5.1 s |
| Each large probe started when its own round trip was known | They did not share the link. One node of eight passed on equal links, in 1 of 10 seeds | They start together |
| The whole round trip was added to a probe's time | It had waited behind the peer's own probe, and F192's test failed in 2 of 30 seeds | At most a quarter of the probe's duration |
| The delivered log stood for what the leader's link carries | It includes the relays' copies, up to eight times as much. Found by reading | The lower of the delivered and the sent log |
| A much longer delay counted after 1 s, also beside a late log | F192's test failed in 1 of 30 seeds. That is the mistake of [F136](bugs/f136-needless-handover.md) | Only the rate probe decides that early. 60 seeds pass |
| A majority's index that stands still meant a blocked log, which needs no rate | Equal links of 1.5 MB/s under 5,000 writes/s: two elections in 38 s | Blocked means that no lagging node confirms anything: none in 80 s |
| Saturated meant three quarters of the quota used | The batch threads are not measured, so at 20,000 writes/s one of nine equal nodes handed over. Its successor then lost its lease | A wait of 200% counts too, and [the members wait longer](bugs/f1143-floods-cause-elections.md) for a saturated leader |
| Late writes alone ended a leader that held `ASYNC` writes | Its successor fences those tables until the merge, over the same slow link | Only failures count then |
| The rate probe allowed any round trip up to 500 ms | A latency that rose for all nodes caused an election ([F1350](bugs/f1350-latency-causes-election.md)) | At most a third of the lag |
| A blocked log counted only with failed or late writes | Long timeouts kept the leader for 16 s where late writes do not count ([F1351](bugs/f1351-long-timeout-keeps-blocked-leader.md)) | A write that has waited for 1 s counts |
| One late write sufficed for a blocked log, without a rate | One large transaction on equal links caused an election ([F1352](bugs/f1352-large-write-causes-election.md)) | The rate is tested until a write fails |
| Memory mattered only from level 2 on | At level 1, a leader's p99 was 1.9 s without any refusal, probably from garbage collection | Level 1 beside a replica at level 0 is evidence. Shown only in the simulator |

## Results

Nine nodes, six routers and the generators on 22 cores and tmpfs, with 90,000 writes/s from 60,000 connections and 200,000 keys. Each figure is one run, observed for 12 s after the fault. The new ones are from several commits of this work.

| Fault of the leader | Successor after, before | Failed writes | Successor after, now | Failed writes |
|---|---|---:|---|---:|
| Disk of 30 MiB/s (ext4 on a loop device, `memory=1500MiB`) | 2.7 s | 50,904 | 1.5 s | 0 |
| Link to the other nodes of 25 MB/s | Never | 397,349 | 1.7 s; 1.6 s | 0; 34,151 |
| The same of 44 MB/s | Never; relays fitted the log into it after 3 s | 0 | 1.7 s; 1.8 s | 0 |
| Four cores shared with twelve busy loops | 2.8 s | 0 | 1.7 s; 1.7 s | 0 |
| Memory at level 2, by pages made resident from outside | Never | 1,043,103 | 1.0 s | 87,024 |

An earlier version, in which the leader's own log had to lag by 500 ms before it counted as failing, took 2.3 s and 30,660 writes for the disk.

| All nine nodes, for 80 s | Changes of leader before | Now |
|---|---:|---:|
| 0.3 cores each, 90,000 writes/s | 15 | 0 |
| 0.3 cores each, 9,000 writes/s | 4 | 0 |
| Links of 1.5 MB/s, 5,000 writes/s | 0 | 0 |

A slow link, a delayed link, a slow disk and repeated pauses of one replica each caused no change of leader at 90,000 writes/s.

On separate machines, at 1c204a64 with `memory=1500MiB` and 300,000 rows, each fault ran once, for 13 s. The figures of 0.5.0 are from another set of machines, with 4 to 8 million rows.

| Fault of the leader | 0.5.0: successor after; refused | Now |
|---|---|---|
| Disk of 30 MiB/s | 8 s; 418,000 | 1.4 s; none |
| Link of 350 Mbit/s | 6 s; 111,000 | 2.5 s; 9,431 |
| Twelve busy processes on its eight cores | 3 s; 43,000 | No handover; none. The worst second's p99 was 203 ms, and 91% of the run's receipts were strict |

## Costs and limits

- A failing leader's replicas ping each other for 2.5 s in every 12, now at the heartbeat's rate.
- A leader may hand over although relays would have rescued it a second later, as with 44 MB/s above.
- A starved leader whose writes take under 100 ms stays, unless its heartbeats are slow too.
- Before `upgrade finalize` the gateways report nothing, so only the leader's own refusals and aborts count.
- If a second leader in a row runs out of memory before it has served for 5 s, it stays for 2 minutes, even if the causes are unrelated.
- Two faults have no evidence: [slow reads](bugs/f1240-leader-with-slow-reads-stays.md), and [a link that delays only the requests](bugs/f1241-leader-with-slow-inbound-link-stays.md).
