# Store: work that grew with the data

## Problem

A model-written study of the store at 2 TB found that the row filter was dropped at 35 to 100 million rows, that an expiry backlog stalled `Apply`,
that a restart loaded request IDs on one core, and that a table drop waited for a drain.

All figures are single runs of `BenchmarkStore` on tmpfs, with flags like those [below](#three-sizes-on-a-disk), on a shared machine with a load average of up to 50.
Before and after were not alternated. Differences of a quarter in CPU time mean nothing here.

## Changes

They were measured in one build, each by the figure that only it affects.

| Change | Figure | Before | After |
|---|---|---|---|
| The expiry sweep reads in the background, and stops at a table's first live row | `Apply` per write, with a backlog (`-ttl 10s`) | 5.2 µs | 0.7 µs |
| Request IDs load in up to 17 segments, a filter each | Open, 70 million IDs | 9.7 s | 1.8 s |
| A generation holds span deletions, which replaces the write-through path | `Apply` of a table drop | 359 ms | 0.06 ms |
| `ScanExpired` has 16 reads in flight, and no iterator open during them | Rows per second | 513,000 | 109,000 |

The last row is probably slower because the old sweep had read the backlog into the row cache, inside `Apply`. Neither run waited for a disk.

The row filter now grows to a sixteenth of the memory and is never dropped. Its first scan starts at the open and is not paced. It takes 14 s for
66 million rows, as an unpaced one did before. Storing the filter at a clean stop would need a hash whose seed can be stored. Not built.

The pressure counts L0 by bytes as well as sublevels: one run ended with 1.9 GB in 4 sublevels, after compactions within L0.

On tmpfs, at 2, 11 and 60 million rows, a write took 2.8, 4.6 and 5.4 µs, and wrote 274, 336 and 456 bytes.

## Geometry: nothing adopted

The model divides the write buffer, the base level and the files by 128. It loads 12 million rows, and measures 4 million writes at 100,000/s.

| Variant | Written per loaded row | Written per write | Read per write | CPU per write | Disk | L0 sublevels |
|---|---|---|---|---|---|---|
| Default | 1,046 B | 1,293 B | 14.4 KB | 28 µs | 7.1 GB | 17 |
| Base level four times as large | 1,088 B | 1,105 B | 14.7 KB | 24 µs | 6.9 GB | 37 |
| Blob reference depth 1,000 instead of 200 | 773 B | 985 B | 16.7 KB | 45 µs | 7.9 GB | 18 |

The larger base level ended with twice the debt, so it may only have postponed its writes. The greater depth writes a quarter less, but one `Apply` took 10 s, against 2.7 s.
At full scale and 60 million rows, that base level without Bloom filters in L6 wrote 737 bytes per write against 456, and took 9.7 µs against 5.4.
By default, L3 to L6 wrote 0.6, 0.8, 1.1 and 1.2 GB of tables for 0.6 GB of keys, and the disk held 1.4 times the tables and the values that they reference.

## Three sizes on a disk

`BenchmarkStore` in a control group of 3 GiB, on four threads of a machine with a load average of 40 to 140. After the load come 5 million writes at 100,000/s.

```
go test ./internal/storage/kvstore -run '^$' -bench Store/booking -benchtime 1x -timeout 1h \
    -preload 60000000 -long-keys -cold-share 0.3 -writes 5000000 -rate 100000 -read-period 20 -recovery
```

| Rows loaded | 2 million | 11 million | 60 million |
|---|---|---|---|
| CPU per write, µs | 3.5 | 7.5 | 19.4 and 14.9 |
| Bytes written per write, in those 5 million | 256 | 365 | 318 and 279 |
| The same since the store was created | 278 | 361 | 520 |
| Bytes read from the disk per write | 9 | 218 | 169 and 124 |
| Bytes written per byte that entered L5, and L6 | | 1.4, 1.1 | 2.2, 2.4 |

Five million writes are about one cycle of L0, so a window may hold one large compaction or none: at 60 million rows, neither run finished one. The first run of that size
exceeded the control group when it reopened the store, because the benchmark lacks a server's `GOMEMLIMIT`. The two runs above continue on its files with 1,400 and 1,700 MiB, and
30% of the last one's CPU was garbage collection. So the CPU figures do not compare well, and they grow faster than the logarithm.

With 4 KiB blocks from a flush instead of 16 KiB, at 11 million rows, a read took 12.5 µs against 15.9, and a write read 85 bytes from the disk against 218. That run also
compacted less and had a quieter machine. Smaller blocks make a blob file's index four times as large, which each rewritten value loads. Not adopted.

A range passed 3 million deleted rows at 0.27 µs each, and a compaction had removed them 0.85 s after their flush (`BenchmarkRangeOverDeletedRows`).

## What remains

- Value rewrites still read a block and an index for each value. Pebble v2.1.7, the latest release that was available, caches five blob readers and has no option for that.
- A version check still reads the value, on a replica when the leader is busy. A second key per row would avoid that on the leader, but double the keys that nine nodes compact.
- Every node reads one row for each write with a TTL, when it is due. A logged bound from the leader could replace those reads with a range deletion.
- On 2.7 GB a write costs 2.2 µs and 214 bytes: `Apply` 0.6 µs, the drain 0.5, the flush with its file writes 0.6, and compaction 0.2. None was reduced.

## A long run filled its disks

Nine machines with 25 GB of disk, 24 million rows (10.5 GB with the run's own), 1,300 MiB of memory, `write_buffer=64MiB`, 90,000 writes/s. I had expected a store of 15 GB:
the rows, and 30% of garbage.

| Minute | 0 | 2 | 4 | 6 | At rest |
|---|---|---|---|---|---|
| One replica's store, GB | 10.0 | 14.4 | 19.4 | 23.9 | 19.8 |
| Writes per second in the minute before | | 90,000 | 89,000 | 82,000 | 0 |

The store grew faster than the log, so compactions must have rewritten values while the old blob files stayed. The 30% also does not count overwritten rows that upper
levels still hide, or request records. Once the writes stopped, rewrites freed 5 GB within 40 s, so under load they probably lacked a compaction slot, of which there was one
while the debt was low. There are now two, the target is 20%, and compactions stop pausing at 30% instead of 50%.

Six nodes then stayed at 0 bytes, and the cluster accepted no write until the run was stopped. They had followed a leader that still had space, for about 45 s past their reserve.
On one, compactions waited for space with 1.4 GB of unfinished output, so no rewrite could run.

| Change | Evidence, on tmpfs |
|---|---|
| Compactions pause, and give up their slots, while space is scarce | **Worse**; not committed. The store filled an 800 MiB disk on which the old code finished, probably because Pebble gave the slots to further compactions |
| A compaction without space fails, which deletes its output. Below 2 GiB, the garbage target is 5% and nothing is paced | `BenchmarkStore` finished on 720 MiB, where the old code stayed full. On 660 MiB both did |
| Also, the log stops below half of the reserve | A replica with 850 MiB for 400,000 incompressible rows, at 25,000 overwrites/s: the old code stayed at 0 bytes. The new one caught up 20 s after the load, with 103 MiB free, still below its 200 MiB reserve. With 900 MiB both recovered |

The log does not stop at the reserve itself, and keeps a small allowance, so that a cluster with full disks still elects a leader, serves reads and drops a table.
At first that failed if the leader had space: its ordinary writes used up the replicas' allowances. With three of five replicas held at 24 of 50 MiB of reserve,
none of five reads succeeded after a failover, and `status` had no leader. The leader now refuses writes once more than half of the data nodes are below the reserve.

A wiped node meanwhile copied 19.8 GB at 185 MB/s, with reads but no writes running. The first estimate in `status` was 109 s, and it took 101.

## The second long run fell behind on compaction

With 7.3 GB of rows, two compaction slots and the 20% target, but without the changes for a full disk, the log held 90,000 writes/s for 9 minutes.

| Minute | 1 | 3 | 5 | 7 | 8 |
|---|---|---|---|---|---|
| The worst replica: store, GB | 7.7 | 11.5 | 16.1 | 21.6 | 24.2 |
| Its debt, GB | 3.4 | 6.0 | 9.5 | 11.1 | 10.0 |
| Its CPU, cores | 2.1 | 2.9 | 4.1 | 4.1 | 4.0 |
| The leader's store, GB | 7.7 | 11.1 | 12.9 | 14.9 | 11.2 |

So the missing slot was not the cause, or not the only one. The CPU doubles at about 200 flushes, where compactions begin to rewrite values and read a block and an index for each.
That fits the scale model, but no profile of a replica confirms it. Replicas also served the cold reads, from the same 600 MB of page cache. Some recovered 5 GB at once when a large compaction
ended, and three did not in time. The small write buffer reaches 200 flushes four times as soon as the default, but a store of 2 TB is always beyond them.

Next: profile a replica in that state; cache a reader for each blob file in a compaction, which took 4.5 times less CPU in the study and needs a patch of Pebble; and let the
pressure of a majority of the replicas slow admission.
[The steady state](store-steady-state.md) continues from here.
