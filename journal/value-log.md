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
