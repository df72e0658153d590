# A value log behind Pebble

## Problem

With rows of ten times a node's memory, a cold read costs 163 µs of CPU and two disk reads: 13 sorted runs to probe, a block of keys and a block of values.
A model-written study found no setting of Pebble below 120 µs beside writes. Its prototype of Aerospike's layout took 10 to 14 µs, but had no recovery,
snapshots or ranges. It estimated 4,000 to 5,000 lines for those, and 33 GB for the index of 2 billion rows.

## Designs, on paper

| Design | Why not |
|---|---|
| The prototype's: the index is the authority, and Pebble holds only the order of keys | The index has no history, so snapshots need an undo map. Deletes need tombstones in the segments. A node cannot serve until it has loaded 33 GB, nor hold more rows than fit. A wrong slot loses a row |
| WiscKey: Pebble holds each row's file and offset, and an index caches them | Each record that garbage collection moves is another put into Pebble, and races with the writer. That is about 2.3 puts for each write |
| An index over Pebble's own blob handles | They are internal, a compaction that rewrites values changes them, and a blob does not hold its key. It needs a fork |
| An own tree with the values in key order, and a map from key to run | Values are rewritten about seven times. The study measured 2,800 bytes a write for inline values |
| **Pebble holds a record's ID, which never changes. An index caches the IDs** | Chosen |

Two ideas make the last one small:

- **Collection joins only adjacent files,** so the files stay sorted by ID. A record is found from its ID through the file names and a sparse index,
  and moving it changes neither Pebble nor the hash index.
- **The hash index may be wrong about which key a slot belongs to, but never about its age.** The record holds its key, and Pebble answers after a mismatch.
  So a slot has 8 bytes instead of 16.5, no hash identifies a key, and the index can be partial: after a start, or when memory is short.

The price is one put of about 50 bytes into Pebble for each overwrite, which the prototype avoids, and finding the garbage without an exact index.

| Finding garbage | Verdict |
|---|---|
| Ask Pebble for each record of a file | A cold read for each record |
| An exact index of 96-bit hashes | Twice the memory, and the index is again able to lose rows |
| Log a proof with the full hash for each replaced slot | Safe, but a second structure on disk, and still a fallback for keys without a slot |
| A merge operator that sees the overwritten pointers during compactions | Late, as with blob files, and every read would descend all levels |
| **Mark and sweep: scan Pebble's keys into a Bloom filter of IDs** | Chosen. It trusts only Pebble, and errs only toward keeping garbage |

My first version of the sweep waited for every older snapshot. A backup of five hours would then have stopped collection for 500 GB of writes.
Skipping only the files that a snapshot can reference starves under overlapping short snapshots. So the census scans each open snapshot too.

## Blocks

The first blocks had up to 4 KiB at any offset, and so usually covered two pages. [A miss of the page cache costs the kernel for each page](batched-reads.md).
Padding each block to a page would waste about 6% of the bytes. Instead, the record that crosses a page boundary is a block by itself.
That doubles the sparse index, to 16 bytes a page, and only on a node that reads the file.

## The first run

11 million rows in a control group, on a machine with a load average of up to 90, so only its counts mean anything.

- **The index did not grow in time.** Its scan was paced like a scrub, and the larger table served no read until it was full. For a minute, 4 of 10 million rows had a slot,
  and a cold read took three times as long. Both tables now serve reads, and the scan's pressure follows the load of the smaller.
- **It ran out of memory twice,** in 240 and 400 MiB. The index takes 5/16 of the memory on top of caches that were sized without it. A node needs one budget.
- A census took about 1.6 µs for each write, where I had estimated 0.8. Pebble's compactions of the pointers took 4.5.

## Pebble's levels

The multiplier of 30 keeps the upper levels small, because a blob stays until the overwriting key reaches it. A census has no such delay.
`BenchmarkSteadyState` on tmpfs with a write buffer of 2 MiB and 4.3 million rows, which stands for 550 million. One run each, side by side on a busy machine;
three intervals of 3 million writes.

| Layout | Base level, multiplier | Bytes written for each write | CPU, µs | Peak store, GB |
|---|---|---|---|---|
| Blob files | 8 buffers, 30 | 976, 874, 839 | 13.4, 11.8, 11.8 | 2.0, 2.5, 3.0 |
| Value log | 8, 30 | 864, 881, 904 | 11.9, 10.7, 10.6 | 2.2, 2.5, 2.7 |
| | 3, 10 | 722, 711, 779 | 9.6, 8.9, 9.1 | 2.3, 2.7, 2.8 |
| | **2, 8** | 612, 691, 723 | 8.4, 8.3, 8.6 | 2.3, 2.6, 2.8 |
| | 2, 5 | 648, 672, 710 | 9.4, 8.5, 8.8 | 2.3, 2.6, 2.8 |

The blob layout's backlog was growing, so its last figures understate. No run had reached a steady state.

[An independent check](checks-0.5.0-value-log.md) found four bugs, and lists what it could not try.

## Against the blob layout

[The measurement log](measurement-log.md#with-the-value-log-as-the-only-layout) has both comparisons: three nodes at 5a71f098, and one store at 877f6f12. They precede the fixes of [the independent check](checks-0.5.0-value-log.md).

- **The refusals after a handover are a cold successor.** With blob files, the typical 100 ms interval had a p99 of 23 to 48 ms, and each run's worst window, 672 ms or more, came with `prefetch` at 60 to 127 ms in the slowest 1%.
  In two of the runs the timeline puts it at the switchover. With the value log, the successor's index is already filled, and no window exceeded 49 ms. That the cause is the successor's caches is my inference.
- **A cold read costs a tenth,** and the machine's CPU per write fell by a third. I did not separate the index's share from that of the batched reads; [their entry](batched-reads.md) has serial reads of the value log at 41 to 58 µs.
- **A scan in key order is 3.7 times slower,** because each row is a read. At 160,000 rows a second, one pass over 2 billion rows takes 3.5 hours on one goroutine. Backups, exports and digests pay that.
- **The store is larger:** 5.7 to 5.9 GB against 5.0 to 5.2 at the end. It had not levelled off.
- The write CPU misses 8 µs. It includes the readers' garbage collection and scheduling, since the load without reads took 7.5 to 8.9.
- The kernel's log showed one process killed for memory during the preloads or the first run. The blob layout's first run needed 66 s to start, against 4 to 7 for all others, so it was probably one of those nodes.

**Small data,** at f7245eaf, after those fixes: the main job took 157 to 161 µs a write against 168 to 186, and its worst window at a failover was 254 to 311 ms against 516 and more.
I had expected no gain here. The slowest 1% spent 2 to 4 ms in `prefetch` against 45 to 144, so even a successor with all rows in the page cache is limited by Pebble's reads.
The steal was unequal, and only the third pair is a fair one. The default layout's run with 10% steal refused 288,276 writes after the failover; I did not diagnose that, or run 0.4.0 under as much steal.
The runs with the value log took 35 to 40 s longer, presumably in the checks that scan all rows, and the first reached the limit of 190 s after its checks had passed.

## As the only layout

Five things were missing before it could replace the blob layout. Each now has its entry: [the steady state](value-log-steady-state.md), [the memory budget](memory-budget.md),
[the conversion of old rows](value-log-conversion.md), [faster scans](value-log-scans.md), and [the end of the hints](replica-reads.md).
