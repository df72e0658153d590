# Fan-out, batch pacing and the limits of the test network

All runs: `booking`, `strict`, 60,000 connections, one 8-core virtual machine per data node, 6 to 20 s, one run
each unless stated. Traffic between these machines passes through a single-threaded user-space tunnel on each.

## Baseline

`baseline` is commit fa5c2ac. At 40,000 writes/s with a burst to 90,000 it completed 36,700 writes/s, 70% of what
was offered, with p50 40 to 110 ms before the burst and refusals from then on. On the leader 45% of CPU went to
Pebble point reads, at 50 µs each; on a replica 40% went to flush and compaction. The store came first
([store-reads.md](store-reads.md)), then the bytes ([value-compression.md](value-compression.md)).

## Wrong guesses

- **"Latency is high, so the database queues somewhere."** After both fixes, p99 at 90,000/s was 7 s with no
  machine's cores busy. Three generator machines were too few: with 900 connections instead of 60,000 the same
  build had p99 47 ms. Ten small generator machines replaced them.
- **"The round trip is 2 ms."** Idle, between two machines, it is 1.3 to 5 ms. `tools/hopprobe` makes the hops of
  a strict commit with no database: p50 9.6 ms and p99 17.6 ms beside an idle cluster, and p50 14 to 22 ms beside
  a loaded one. Every later run has the probe beside it.
- **"Bandwidth limits the leader."** Packets do. At 90,000/s without clients of its own, the leader's tunnel used
  57% of its thread with eight copies and 55% with four. The leader's ninth of the clients adds 20 to 33 points.
- **"BBR holds back bursts."** Reno gave no visible gain, but the leader moved between the two runs, so this is
  open. Fewer Go threads (3 on replicas, 5 on the leader) gave p99 225 ms against 152 ms at 90,000/s.

## Batch interval

| Interval at leader and gateways, 40,000/s | Probe p50 | Write p50 / p99 |
|---|---|---|
| 0.5 ms | 30 ms | 32 / 73 ms |
| 2 ms (with Reno and another leader) | 11 ms | 23 / 52 ms |

At 0.5 ms the leader exchanges about 64,000 messages a second whatever the load, and that alone overloaded its
link. A fixed 2 ms would add 2 ms to commits on a fast network. So the interval is a quarter of the measured round
trip, between `batch_interval` and 2 ms: a path that is short of CPU for packets gets fewer of them. With fewer
than eight requests waiting there is no pacing.

## Direct fan-out or a relay per group

| | Direct: p50 / p99 ms | Relay: p50 / p99 ms |
|---|---|---|
| 40,000/s | 17 / 46 | 20 / 41 |
| 90,000/s, no clients on the leader | 26 / 75 | 27 / 82 |
| 90,000/s, clients on all nine nodes | 139, 7.7% refused | 154, 3.7% refused |
| Leader's output at 90,000/s | 227 MB/s | 129 MB/s |

The relay halves the bytes and changes latency by less than the noise. It adds a hop and lets one failure delay
three replicas, so it is off by default (`relay = true` turns it on). The first version left a relay whenever its
lag passed 15 ms. Under load every relay passes that, so the leader went back to eight copies exactly when it could
not afford them (238 MB/s). A relay is now kept while it makes progress.

Commit 08015ac replaced this fixed relay with [rotating relays and stripes](thin-leader.md).

## Compressing frames as well

Off (`compression = "none"`). Values arrive compressed, and without a codec the leader encodes a frame in its own
loop, which saves two goroutine switches per commit. s2 or zstd still suit tables whose values are under 128 bytes.

## Longer intervals again

Once [gateways made the point reads](gateway-reads.md), the leader's tunnel was the only limit. Fewer frames did not relieve it:

| `batch_interval`, two runs each | Leader's tunnel at 90,000/s | p50 / p99 ms at 90,000/s | Completed of 120,000/s |
|---|---|---|---|
| Default, 2 ms under this load | 73, 76% | 35 / 77, 34 / 74 | 108,000, 95,000 |
| 4 ms | 74, 75% | 46 / 178, 40 / 180 | 97,000, 120,000 |
| 7 ms | 75, 72% | 50 / 148, 46 / 174 | 116,000, 120,000 |

A longer interval helps a little beyond the design load, and doubles p99 at it. The limit of 2 ms stays.

With no clients on the leader, 180,000 writes/s had p99 598 ms with the first variant of hints and 156 ms with the second, one run each.

## The sequencer

With 2,000 pipelined connections the tunnel is not the limit, and the peak is 161,000 to 165,000 writes/s. The engine loop is then 84% busy,
at 5.2 µs per write. 30% of that is cache misses in the overlay's two maps, 13% allocation, 8% decoding and 7% encoding the frame. Not
tried: a hash chain of sequence numbers that needs no deletes, and moving both codecs off the loop.

## A zone that split during a backlog

`TestBacklogDrainsWithFailedRelays` took 2.9 to 3.9 s instead of under 1.2 with 4 of 150 seeds. One group had drained its share of the backlog, at 1 ms of
queue, while the others still had 110 ms. The lowest queue then said that the leader's link was free, so a third group became a zone of its own, and its extra
copies kept the link full. Taking the second lowest queue changed nothing, since a whole group was prompt. Now a queue toward the leader's own group also
counts as a full link: 0 of 150.
