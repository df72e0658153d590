# Log segments

## Problem

Every commit waits for a sync of the log on several nodes. A sync of a growing file also commits the file system's journal
(0.5–1.9 ms against 0.2–0.4 ms for an overwrite), so files must be written ahead and recycled. A recycled or truncated file
is full of old frames with valid checksums, and a torn write can mix new and old blocks in any order.

## Keeping stale frames out

| Option | Verdict |
|---|---|
| The frames' own checksums and consecutive indexes | Wrong: after a truncation, stale frames have exactly the next indexes |
| The segment's number in each record | Wrong: a write of records A and B tears in A. Recovery continues in place, the leader resends A alone, and B is valid again |
| Zero the rest of the file at each recovery and truncation | Correct, but up to 64 MiB of writes during a failover |
| **A new salt for each use of a file, and never write an offset twice** | Chosen |

Recovery, truncation and reset therefore all start a new segment, whose records name the predecessor and the position at which
it is continued. That made three operations one code path with one durable write, on a spare that is already open.

Each write is padded to 4 KiB, because rewriting a partly filled block would endanger synced bytes. It costs 2 KiB per append
on average, and 40 KB/s on an idle node. Each record holds the offset at which its write began; a valid record of a later write
after an invalid one proves damage. Damage to the very last write looks like a torn tail, and only the disk stamp can catch it.
A clean close appends an empty record to remove that case.

## Direct or buffered

All figures are from a shared, busy 32-core VM with ext4.

One writer, 32 KiB appends, recycled segments (`BenchmarkAppend`, three runs each):

| | p50 µs | p99 µs | CPU µs |
|---|---|---|---|
| `O_DIRECT` + `RWF_DSYNC` | 179, 343, 242 | 1322, 2303, 1819 | 180, 297, 224 |
| Buffered + `RWF_DSYNC` | 299, 228, 191 | 1610, 1330, 1156 | 239, 234, 206 |

The guess that direct I/O saves visible CPU was wrong: alone, the two are equal within noise. In a ten-process cluster at 40,000
1 KB puts a second, with the stores on the same disk (two alternating 4 s runs each, so only an indication):

| | Commit p50 ms | Commit p99 ms | Mean append ms |
|---|---|---|---|
| Direct | 4.7, 5.2 | 25, 27 | 0.90, 1.04 |
| Buffered | 6.8, 7.8 | 269, 222 | 1.34, 1.14 |

The likely cause is the sync of a whole zero-filled spare, which reaches the device at once; it was not isolated. Direct I/O is
the default, and `buffered_log` selects the other. Reads are direct too, which avoids mixing the two modes on one file.

## Preallocation

Segments double from 1 MiB to 64 MiB, so a new cluster is small. If no spare is ready the tail grows instead of waiting. Until
retention is reached, zero-filling doubles the log's write bandwidth. `fallocate` alone would avoid that, but converting an
unwritten extent needs a journal commit at each sync; that variant was not measured.

A failure: on real 200 MB file systems, spares consumed the reserve meant for the store. Free space flapped across the
threshold, and a node restarted on a full disk could not open its store. Injected `ENOSPC` had shown none of this. The
allocator now takes at most a quarter of the space above the reserve, deletes recycled files when there is none, and frees the
old spare before the store opens. The same run then restarted on the full disk. A reserve below the store's write buffer can
still be used up; the node then refuses writes until space is added.
