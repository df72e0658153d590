# Converting a store to the value log

## Problem

[The value log](value-log.md) is the only layout from cluster version 5 on. A row of an upgraded store moved only when it was next written,
so most of 2 TB would have kept the cold read of 163 µs for good.

## Before `upgrade finalize`

Release 0.4.0 must be able to return, so no row may be a pointer. It reads rows in Pebble's tables as well as in blob files, which tempted me to stop writing blob files
at once, and delete that code. `BenchmarkSteadyState` with 2 million rows and a write buffer of 2 MiB, one run each on a busy machine:

| Old format | Bytes written for each write | Compaction debt |
|---|---|---|
| Blob files; base level of 8 buffers, multiplier 30, as in 0.4.0 | 705 to 711 | Falling, to 0.07 GB; 15 sublevels in L0 |
| Blob files; 2 buffers and 8, as for the value log | 567 to 607 | 0.5 GB, and 65 to 78 sublevels: it did not keep up |
| Rows in the tables; 2 buffers and 8 | 1,415 to 1,665 | Rising, to 0.41 GB |

Users run the new release for days before they finalize, and the third row gets worse with every level. So **the code that writes blob files stays for this release,**
with the level sizes of 0.4.0: `pebble_values.go`, `pebble_output.go` and parts of `pebble_defects.go` and `pebble_pins.go`. The next release needs only the code that reads them.
The second row was a mistake that the removed setting had hidden: with it on, a store had the new level sizes before its first pointer.

Pebble cannot change its level sizes while it is open. So a converted store keeps the old ones until its next start, which costs 8.3 to 10.0 µs a write instead of 6.9 to 8.5.

## Designs

| Design | Verdict |
|---|---|
| Rebuild each replica from a converted one | The first must still be converted, and each rebuild takes a replica out for hours |
| Export into a second store, and switch | Twice the disk, and a second store that must catch up |
| A path of its own into the value log and Pebble | It would have to repeat the drain's rules for the record index, snapshots and the census |
| **Write each old row to the write buffer again** | Chosen. It changes nothing that a reader or a crash can see. Its one race, with a write between its read and its put, is settled in the active generation |

**No turn-taking between replicas.** That would need state in the control plane, a timeout for a node that is down, and nine times as long.
The converter instead adds rows only while no drain runs and the pressure is below 0.25, and reads within the budget for background I/O.
A drain is no larger than before, and the writer still has a whole generation to fill during it. So the writer waits for no drain that it would not have waited for at the same rate.
That argument does not cover the CPU and the disk that the conversion takes, which the runs below measure.

**The old copies do not leave by themselves.** Pebble counts a table's blobs toward its level's size, so all pointers together fit into the upper levels, and never meet the keys that they replace.
The converter therefore compacts each span of four write buffers. It first waits for the older snapshots, because a compaction keeps their rows and nothing may compact that range again.

## What went wrong

- **Cancelling `Compact` made Pebble panic** with `did not find manual compaction`, in the package's tests: it keeps a picked compaction after it has removed the request.
  The call now has no context, and a closing store makes it fail instead.
- **A span counted only the rows that it converted.** On real processes, a node that was killed twice began a full span after each start, and grew from 488 to 712 MB before it freed a blob. It now counts the rows that it skips too.

## Measurements

`BenchmarkSteadyState -convert` on tmpfs on a quiet machine, with 3 million rows (0.9 GB), a write buffer of 8 MiB and 60,000 writes/s; three runs of 40 s.

| | Old format | During the conversion |
|---|---|---|
| Slowest `Apply` in an interval, ms | 11 to 25, in the preload | 6 to 25 |
| CPU for each write, µs | 11 to 16, at a higher rate | 19 to 27, so the conversion takes about half a core |
| Converted, MB/s | | 10 to 13; 19 at 40,000 writes/s on a busy machine |

Reading and writing a row takes the converter 1.1 µs. The rest is the drains, compactions and censuses that the rows cause, and each span's wait for its flush and its compaction.
At these rates 0.8 TB takes 12 to 22 hours. I did not measure the default write buffer, whose spans are 32 times as large.

On three real nodes, release 0.4.0 wrote 1.2 million rows. Each node was upgraded, one returned to 0.4.0 and was upgraded again, and no value file existed before `upgrade finalize`.
All three then converted at once under 3,000 writes/s, and one was killed twice. No write failed, the benchmark's checks passed, and `verify` found equal digests.
The p99 was 17 ms against 9 before, with all processes on four busy cores and with the two kills. A store of 483 MB peaked at 676.
