# Replicas read the leader's cold keys

## Problem

A router has no store, so it sends no [hints](gateway-reads.md), and the leader made every cold read again. On separate machines, with 10 GB of store
and 1,200 MiB per node, the cluster served 51,000 of 90,000 writes/s. The leader read 400 MB/s from its disk, with 250 MB of page cache left, while
each replica read 30 MB/s and had 750 MB.

A cold read costs two file reads, a 4 KiB block of keys and a 16 KiB block of values: 25 KB from the disk.

## Design

The leader sends a key that it lacks in memory to the healthy replica that rendezvous hashing selects, so eight caches hold different keys.
It validates the answer as before, by the index of the key's last write. Gateways no longer read anything.

| Against gateways' hints | |
|---|---|
| Gain | Works behind routers. Only keys that the leader lacks are read. Each key is cached once |
| Cost | A round trip for each cold read, and up to 2 ms in which queries are collected. Both apply only while the leader's own reads would keep two workers busy |

The leader remembers the versions of its last 8,192 hinted `GET`s, so an amendment's `PUT` needs no second query. Putting hinted rows into the leader's
row cache would do more, but a replica can be ahead of the leader's store, and that cache also serves local reads.

## A fixed timeout failed

The first version made a read on the leader after 20 ms, and avoided that replica until a probe returned in time. It served 59,000 writes/s.
The leader's own queues delayed every reply by about that much, so 30% of the hints were overdue. It then read for 1.4 cores itself, which kept its
queues long. The timeout is now 20 ms plus three times the replicas' mean delay, so only a replica that is slower than the others is avoided.

## Result

Nine machines, 24 million rows, 1,200 MiB each, 90,000 writes/s offered, a tenth of the keys uniform. One short run each; the first was on other machines,
and the first two also wiped a node. With small data, the p50 was 15 ms and the p99 35 ms.

| | Served | p50, ms | p99, ms | Leader's disk reads |
|---|---|---|---|---|
| The leader reads | 57% | 512 | | 400 MB/s |
| Replicas read, fixed timeout | 66% | 352 | | 180 MB/s |
| Relative timeout, and as many waiting batches per replica as the leader has | 100% | 39 | 336 | 65 MB/s |

In the last run, replicas read 19,000 keys per second, and 0.5% were overdue. The p99 of a typical second was 85 ms. The leader collected garbage six times a second, because
its limit was only half its live heap above it; the limit now leaves `gc_headroom`.

## Hints without a disk read

On one set of separate machines, with all data in the page cache, the `prefetch` stage had a p50 of 4.7 to 6.4 ms, against 0.5 to 0.7 at 23ab9a7. That is a hint's round trip. The load counted
a read's wall time, including its wait for a core. A hinted row does not enter the row cache, so the misses then continue. Now a job's time counts only if the kernel has
charged its thread with a block read (`getrusage`), at two system calls a job. Other systems count every job, as before.

A leader on one or two cores beside busy loops, at up to 40,000 writes/s, did not start hints before the change either. So the diagnosis rests on the stage times alone.

## Removed in 0.5.0

Hints existed because a cold read cost the leader 163 µs. In [the value log](value-log.md) it costs about a tenth of that, so 90,000 cold reads a second
take about one and a half cores. A hint cost the leader about as much in encoding, sending and validating, added a round trip of 4 to 6 ms to `prefetch`,
and put each replica's stalls on the commit path. It also needed nine safeguards, a filter that saw every write, and a load estimator with two system calls a job.
All of that is gone, about 1,300 lines with the tests. 29a3bb64 is the last commit that has it.

What is lost is the replicas' disks: the leader's disk alone must serve the cold reads, one for each. That is within one NVMe drive, and beyond a network volume of 16,000 IOPS.

A leader of 0.4.0 still asks upgraded replicas, which discard the query. Its `HintSource.Advance` then reads the rows itself after 20 ms plus three times the mean delay,
marks that replica overdue, and from then on sends it only a probe every 50 ms, for which no request waits. So each upgraded replica delays one round of reads once.
The alternative, to keep answering queries, would have kept the codec and the replica's half for old programs alone.
