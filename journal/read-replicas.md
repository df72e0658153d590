# Read replicas

**Problem.** An analytics node or a node in a second region was a voter. It could lead, it enlarged every majority, and at 30 ms it left 6.5% of the default scope's receipts strict.
A group that returned after an absence fetched one copy of the backlog for each node across the long link ([F315](bugs/f315-returning-group-fetches-three-copies.md)).

## Membership

A read replica stays in the state in which an added member begins: `Learner` and `Joining`. Every majority already left out a `Joining` member, so code that knows nothing of the role fails safe.

| Change of role | Verdict |
|---|---|
| Promotion as a new incarnation | It would restart the node's machines for nothing. No process of a read replica has confirmed anything |
| Promotion leaves the member as `AddMember` and its join would | Chosen. It is three assignments, and the addition's safeguards all apply |
| Demotion as a Raft change from voter to learner | Not built. A learner does not campaign, so a demoted controller with the longest log would block the election of the other voter of two. The removal solves that with `Departing`, which a demotion would have to repeat. An image of the voter's disk would also keep a valid incarnation |
| Demotion as a removal whose last entry adds the member again | Chosen. The node finds its incarnation replaced, and the ordinary repair keeps its log and store. It costs a restart of the node's machines, and the member is absent for about one lease |

The first design had no disk stamp for a read replica. It keeps the disk check: a learner whose Raft log has rolled back could be promoted later, and the repair needs no second path.
The price is that a sole voter awaits its read replicas at a start. Without that wait, a recent image of it could rewrite Raft entries that a learner has applied.

[Member roles](member-roles.md) planned a string under the key `Witness`, which 0.4.0 would reject. But 0.4.0 takes a state that it cannot decode for a damaged file. So the role has a second flag,
and 0.4.0 stops at the cluster version instead.

## Which frames

Frames up to the source's commit index are not enough to apply them. The record that aborts entry *i* follows it, and can be beyond the commit index while a later write waits.

| Option | Verdict |
|---|---|
| Apply by the frames' headers alone | Correct, but the last write before a pause needs two more frames, and idle probes are 100 ms apart |
| Send the uncommitted frames up to the record | The replica's log could then be truncated, and it could hold orphans |
| Send the applied frames, and a notice that stops below each entry whose record follows them | Chosen. In the simulator an idle cluster's last write is readable within 30 ms over a link of 15 ms |

The limit is the source's applied position, which ends a frame, and not its commit index, which need not. It also groups the frames of up to 8 ms into one message and one sync.
A read replica forwards what it has received with the same notice, so a level of the tree costs no sync.

## Who feeds whom

The leader chooses every source, as for a catch-up, and reuses that code's record of each replica and its test for a slow feed. No plan is stored: a node prefers a member of its group that is not behind it and has under two feeds.
The same rule serves the voters of a distant group. Near voters do not use it, because a chained rebuild takes twice as long to restore their redundancy.

Copies that cross a link of 15 ms, in the simulator at 400 kB/s of writes:

| Case | Without the rule | With it |
|---|---|---|
| Nine read replicas, steady | 9.00 | 1.00 |
| Five read replicas return, by log; by rebuild | 5.00; 5.00 | 1.00; 1.00 |
| Three voters return, by log; by rebuild | 3.00; 3.00 | 1.02; 1.00 |
| Time until those voters stream, by log; by rebuild | 0.39 s; 0.62 s | 0.39 s; 0.67 s |

The link had no bandwidth limit, so the times show only what chaining costs. With the root paused, stalled or on a link of half the write rate, the other four stream again, and one copy still crosses.
On real processes at 30 ms, one node of a returning group copied a checkpoint of 190 MB from another group, and the other two copied it from that node.

## The leader's cost

A read replica confirms each sync to its source, but reports to the leader only every 50 ms. It gets every third lease heartbeat. Heartbeats also had each member's stamp and clock offset,
so the leader's control traffic was quadratic ([F316](bugs/f316-thirty-nodes.md)).

All figures below are from four cores of a shared machine with a load average of 70 to 85, by `tools/peerbench/scripts/run-read-replicas.sh`.
The voters and the generator had three cores. The 21 read replicas shared the fourth, and the root and two others were paused. At 2,000 writes/s for 12 s, alternately:

| Round | 9+1 nodes: p99, strict share, leader's cores | With 21 read replicas |
|---|---|---|
| 1 | 43.0 ms, 98.5%, 0.57 | 41.5 ms, 98.0%, 0.58 |
| 2 | 22.5 ms, 99.87%, 0.68 | 18.4 ms, 99.99%, 0.71 |
| 3 | 27.9 ms, 99.0%, 0.70 | 19.5 ms, 99.92%, 0.69 |

The difference is within the machine's noise. With all 31 processes on the same four cores, 1,000 writes/s had a p99 of 87 ms: they lacked CPU.

`GET STALE 1000` of rows of about 250 bytes, pipelined, with one core for each read replica and one for the three voters and all generators:

| Read replicas | Reads/s | Per CPU second of the read replicas | Voters' CPU |
|---|---|---|---|
| 1 | 127,000 | 137,000 | 0.07 cores |
| 2 | 232,000 | 143,000 | 0.08 |
| 3 | 258,000 | 122,000 | 0.10 |

The third row is probably limited by the generators' core. The voters' load stays flat because a read replica takes the second clock from its own group.

### On 32 quiet cores

The voters and the generator had cores 0 to 15, and the read replicas the others. Each figure is one run of 12 s.

| Writes/s | 9+1 nodes: p50, p99, strict share, leader's cores | With 21 read replicas, three paused |
|---|---|---|
| 60,000 | 2.9, 9.7 ms, 100%, 2.79 | 4.4, 21.0 ms, 99.80%, 2.33 |
| 90,000 | 3.0, 10.0 ms, 100%, 2.80 | 4.0, 21.2 ms, 99.93%, 2.63 |

Both rates were served in full, and the leader did no more work. But **the p99 doubled, so the target of an unchanged p99 was missed in these runs.** The cause is not established, because the comparison had a flaw:
`quorate dev` divides threads by the node count, so each voter had 6 in the first case and 4 in the second, and [fewer threads delay a leader](garbage-collection.md). The script now gives both 6.
The two halves of the machine also share its caches and perhaps its physical cores.

With that correction, at fe894022 and 90,000 writes/s, the two cases alternated for 12 s each. The machine had some steal, which the script does not print.

| | p50; p99 of each run, ms | Strict, % |
|---|---|---|
| No read replicas | 5.3; 19.7, 3.7; 11.1, 4.0; 11.9, 12.3; 37.4, 4.0; 12.2, 3.8; 12.7 | 99.99, 100, 100, 99.14, 100, 100 |
| 21, three paused | 10.2; 154, 7.4; 26.6, 8.4; 25.6, 4.7; 13.8 | 84.5, 99.84, 99.97, 100 |

The median p99 still doubles, and only one run came near. The leader took 2.3 to 2.8 cores with them and 2.2 to 2.8 without, so it does no more work. 21 more stores on the same machine are the likely cause, which only separate machines could show.

Two controls then separated the cluster's cost from the machine's. One read replica takes the same feed from the voters as 21. And an unrelated cluster with 18 read replicas and the same load uses the other cores as they do, without any contact.
Two rounds of 8 s at 90,000 writes/s, without steal:

| | p50; p99, ms | Strict, % | Leader's cores | Busiest other voter's cores |
|---|---|---|---|---|
| No read replicas | 3.6; 12.2 and 3.5; 10.8 | 100, 100 | 2.77, 2.80 | 0.88, 0.87 |
| One | 3.8; 10.6 and 3.5; 10.0 | 100, 100 | 2.79, 2.81 | 0.93, 0.91 |
| 21, three paused | 7.3; **36.9** and 4.6; 13.3 | **99.04**, 100 | 2.67, 2.83 | 1.07, 0.94 |
| None, beside the unrelated cluster | 4.9; 13.6 and 5.1; 14.2 | 100, 100 | 2.74, 2.75 | 0.93, 0.95 |

So the feed costs one voter about 0.04 cores, the leader nothing, and the writes no latency. The unrelated cluster slows the writes as much as the second run with 21, although no core is shared.
**The first run with 21 is not explained by either control.** All eight other voters used about 19% more CPU time in it, not only the one that feeds, and the machine had 23 busy cores instead of 19. That suggests the machine too, but does not prove it.

Bounded-staleness reads, three runs, in 1,000 a second:

| Read replicas | 1 | 2 | 4 | 8 | 16 |
|---|---|---|---|---|---|
| Reads | 122, 111, 121 | 194, 219, 204 | 317, 329, 352 | 677, 621, 595 | 1,017, 1,058, 733 |
| Per CPU second | 124, 113, 123 | 105, 118, 116 | 90, 94, 99 | 100, 90, 83 | 77, 80, 59 |

Sixteen serve 8.4 times as much as one in the median run, with the clients on the same 32 cores. The voters used 0.21 to 0.35 cores throughout, so they are not the limit.

## What the simulator found

Two of the first 2,900 seeds failed, both in a change of role: [F474](bugs/f474-demoted-node-takes-relayed-frame.md) and [F475](bugs/f475-promoted-node-awaits-unusable-pins.md).
Five of the next 5,000 failed, and one more in another run:

| Seeds | Cause |
|---|---|
| 300,002,604 and 300,002,988 | [F476](bugs/f476-finalization-overlooks-demoted-node.md) |
| 300,000,167 and 300,002,741 | The workload of documents left a version in an unconditional operation, which the oracle then expected in a list of lost writes |
| 300,000,861 | The oracle. The source had applied the frame, but a rollback of its disk had erased that from the oracle's record |
| 200,002,359 | The oracle. One of two data nodes committed a write alone, a read replica applied it, and that disk rolled back, which the guarantees exclude. The read replica served the write before any failover had dropped it. The oracle now permits that until the node has a history without the write |

Two of a further 5,000 failed through [F477](bugs/f477-lagging-node-holds-the-log.md), which was the most serious: a new group could never have finished a long rebuild.
The 2,000 seeds from 444,000,000 then passed. A fault suite of 150 s with three voters and three read replicas found no violation, but only one of its faults hit a read replica.
