# The value log's steady state

## Problem

No run of [the value log](value-log.md) had lasted until its garbage reached the limit. So nothing showed what collection costs, or that a census keeps up with 2 billion keys.
The targets for a write are 8 µs of CPU and 900 bytes.

## A model of 2 billion rows

What a write costs depends on the ratio of rows to write buffer, not on their size. So 7.8 million rows with a buffer of 1 MiB stand for 2 billion with 256 MiB: the same levels, files and keys per census.
The model overstates the CPU, because it pays each drain's and each file's fixed cost 256 times as often, and the bytes, because fewer writes coalesce. It ran on tmpfs, on four busy cores.

```sh
go test ./internal/storage/kvstore -run '^$' -bench SteadyState -benchtime 1x -timeout 1h -long-keys -cold-share 0.1 \
  -buffer-mib 1 -cache-mib 64 -preload 3600000 -rate 90000 -writes 5000000 -intervals 7
```

The live rows take 2.2 GB and their keys 0.6. Each run had 30 to 35 million writes, at 64,000 to 90,000 a second as the cores allowed. The figures omit the first third.

| A census after | Disk | Peak store, GB | Bytes written for each write | Censuses in 30 million writes |
|---|---|---|---|---|
| A quarter of the live bytes | Large | 4.2 to 4.3 | 894 to 1,065 | 17 |
| The same, or a sixth of the spare bytes | 5.0 GB, of which 1 is the reserve | 3.8 to 4.0 | 1,042 to 1,207 | 27 |
| **Half of the live bytes** | Large | 4.6 to 5.0 | 846 to 1,030 | 8 |

The space levelled off in each, and the census kept up, on one goroutine. Half was chosen because the limit now follows the disk: a node uses space only if it has it. A rebuild copies about 10% more.
**The mean of 930 bytes misses 900.** In the first row Pebble wrote about 515 of them, and appends and copies shared the rest.

On real processes, one node on a tmpfs of 1,600 MiB held 0.6 GB of rows under uniform overwrites of 96,000 a second for 50 s. It used 1,211 to 1,281 MiB throughout, its pressure was 0.27 to 0.59, and no write was refused.
On 1,150 MiB it used 930 to 1,000, the garbage stayed below a fifth of the live bytes, and the pressure slowed the writes to 26,000 a second, on cores that also ran other tests. Again none was refused.

## CPU

On a quiet machine, with 37-byte keys; three runs of three intervals each. The figures include the Go collector's work for the generator's garbage.

| Store | Before (6bf27cc5): µs; bytes | After |
|---|---|---|
| tmpfs, 3.2 million rows, buffer of 8 MiB; stands for 100 million | 6.1 to 8.3; 505 to 672, at 170,000/s | 5.9 to 6.7; 505 to 659, at 250,000/s |
| The same with 64 MiB; stands for 13 million | | 3.6 to 5.8; 313 to 540 |
| Disk, 480 MiB of memory, 16 MiB, 90,000/s, before the garbage's limit | 8.8 to 10.5 beside 20,000 reads/s | 8.7 to 11.7 beside those, before the changes to L0 and the census below; 7.5 to 8.3 beside 5,000 |

So 8 µs is met up to about 100 million rows. The model of 2 billion took 12.4 to 16.6 µs on busy cores, and has not run on quiet ones. It has one more level, so I expect 8 to 9.

A profile on busy cores, at 8.4 µs a write, had compactions at 2.8, the drain at 1.5, the census at 1.0, `Apply` and the flush at 0.6 each, and the index's growth and the copies at 0.3 to 0.5 each.
**The roofline of this design is Pebble's cost for a key:** 0.3 to 0.45 µs in a compaction or a scan, times about eight rewrites and two or three censuses. The copies of the row itself need under 1 µs.
Only a store that keeps no ordered key for an overwrite would go much lower.

| Change | Gain by itself |
|---|---|
| Random deletes no longer start Pebble's compactions of dense tombstones | With 23-byte keys, 12.6 to 9.4 µs and 700 to 540 bytes, on busy cores. None with 37-byte keys, whose blocks never reached the threshold |
| No blob files for the blocks of request records | **A loss** of 30 to 50 bytes, and no CPU. It lets the next release delete the code that writes them |
| L0 is compacted at 12 to 14 flushes instead of 10 | At 16, about 0.4 µs and 40 bytes. More runs slow the reads of small rows, so I took half of that |
| A census after half of the live bytes | From 6.9 to 8.5 µs to the table's 5.9 to 6.7, together with the previous row and a higher rate; 75 bytes in the model |
| A drain prefetches its keys; the census searches a flat array | Not measured. The two had taken 0.3 µs in the profile |
| The level sizes of 0.4.0 for all stores, which would have spared a switch | Rejected: 1.3 µs and 60 bytes more |

## Cold reads

Beside 90,000 writes/s, a cold read took 26 to 31 µs in batches of up to 8 at 20,000 a second, and **34 to 37 µs in batches of up to 4 at 5,000, which misses 30.**
[One read alone costs 42 µs or more on this machine with any interface](batched-reads.md), most of it the thread's sleep and wake-up. Larger batches at a low rate would need a longer wait,
to save 0.03 cores. I left it.

## Background work

Each node draws its own write buffer limits, first flush, L0 threshold, census threshold and scrub pauses. A collection's share of the disk rises in proportion to the garbage that has arrived since it began.
Before, it rose only after half a cycle, so each collection idled and then hurried.

To bound what is left to gain, the main job alternated with a build that never flushes: nine nodes and six routers on tmpfs, 90,000 writes/s for 25 s, no fault.

| | p99, ms | Worst window, ms |
|---|---|---|
| With background work | 14.7, 13.6, 13.4 | 21.8, 20.2, 21.0 |
| Without | 34.3 under 2% steal, 13.2, 13.4 | 56.3, 18.7, 20.0 |

Background work adds at most 2 ms there. The runs were too short for a compaction of L0.

## Checks

Each of eight safeguards of the conversion and the census was removed in turn, and a directed test failed each time.
On three nodes with FUSE disks and an exact model of the rows, one run of 35 kills and power losses began on release 0.4.0, and was upgraded, finalized and converted during them.
Another had 22 full disks, I/O errors, damaged files, repairs and rebuilds. No read was wrong, and no acknowledged write was lost.
