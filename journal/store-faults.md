# Store: full disks, damage and rebuilds

## What the tests found

| Test | Finding | Fix |
|---|---|---|
| Random logs against a naive model, with crashes | The catalog was never written, so a restart forgot fences and dropped tables | Write it |
| A crash image before every file operation of an install | Pebble v2.1.7 does not sync the directory between a new manifest and its marker. With the marker alone, the store does not open | Our file system wrapper syncs there |
| Bit flips and deleted files | Pebble panics (`unknown metadata type: <nil>`) when it fails to open a blob file. Its source shows the same for a damaged block during a blob rewrite. A node would crash at every start and never be rebuilt | `pebble_defects.go` checks first |

Pebble takes damage at the end of its manifest for a torn write, and may open an earlier state. That is still a prefix of the log, so the store
does not try to detect it.

## Full disk

Pebble retries a failed flush without a pause and exits on a failed manifest write. Returning an error from `Apply` would stop neither.
So the wrapper waits and retries creates, writes and renames that lack space. Reads go on, `Apply` blocks once the buffers are full, and
everything resumes unaided. A failed sync is never retried on the same file.

## Rebuild

- **Files, not rows.** Pebble cannot ingest tables with blob references, and a scan yields at most about 130 MB/s where a checkpoint reads at 1,200 MB/s.
- **The target pulls.** It requests chunks in a window, so the source keeps no buffers or timers per chunk, and resuming is a request at a later
  offset. After a restart it resumes at the last complete file.
- **The source verifies each file** before it sends the last byte. A message checksum alone would copy a bit flip to the new replica, which
  would detect it, rebuild from the same source and copy it again.
- **The log pin outlives the install.** Releasing it there would let the source trim the very entries that the target needs next. It follows
  the target's applied index until the lag has not reached a new minimum for a minute.

On three local data nodes at 10,000 writes/s, a wiped node fetched and installed 480 MB in 3.4 s and ended with the same digest as the others.
That is the largest rebuild of this version that was timed here.

## Slow restarts

In the soak, about 4 in 10 restarts of a loaded node took 12 to 25 s instead of 2 to 5 s, with only a compaction running. `pebble.Open` (v2.1.7)
lets compactions start and then waits for them in `scanObsoleteFiles`. `TestOpenDoesNotWaitForCompaction` blocks every compaction, and the
goroutine dump of the old code shows that wait.

| Option | Result |
|---|---|
| `DisableAutomaticCompactions` during `Open` | Not built. Pebble copies its options, so it cannot be cleared afterwards |
| A concurrency range of 0 during `Open` | Not built. Pebble rereads it only when it installs a version, so a store that opens in a write stall would never compact |
| Wrap Pebble's default scheduler | Not built. Its only exported constructor is for tests and omits the granting goroutine |
| Our own scheduler, started after `Open` | Chosen: `pebble_scheduler.go`. It applies Pebble's concurrency limit |

A 483 MB database with 14 flushes in level 0, on 8 cores, three alternating runs each:

| | Before | After |
|---|---|---|
| `openPebble` returns | 5.71, 5.95, 5.86 s | 13, 18, 12 ms |
| Level 0 is compacted, with no write | 5.71, 5.95, 5.86 s | 5.97, 5.72, 6.07 s |

The request index now loads while that compaction runs. A future Pebble format upgrade that waits for compactions inside `Open` would hang
with this scheduler; run such an upgrade after `start`.

`BenchmarkStore/put` with `-preload=500000`, in thousands of writes/s, alternating on 8 cores of a shared machine:

| Writes | Before | After |
|---|---|---|
| 2 million | 580, 561, 555 | 573, 572, 576 |
| 7 million | 674, 755, 632 | 651, 673, 597 |

No run stalled, and compaction debt and read amplification were equal. The longer run was 3 to 11% slower in each pair. That is less than the
spread of the old code's runs, so three pairs neither show nor exclude a small cost.

## A blob file without space

Since 65e743a a compaction fails on a full disk instead of waiting. In an independent check, a replica then crashed: if the last write or the sync of a blob file fails,
Pebble v2.1.7 calls `Abort` on a finished writer and dereferences nil. If an earlier write fails, Pebble never deletes the file, which keeps the space that the failure should free.
The existing test had reached neither.

| Option | Result |
|---|---|
| Blob files wait for space | Not built: they are most of a compaction's output, so the disk would stay full as before |
| Fail only large writes, and delete the file | Not built: the last write would still wait, and a failed sync would still panic |
| **A blob file hides its error, and each open table returns it from `Close`** | Chosen. Pebble then deletes both. It rests on Pebble closing a table after its blob file |

`TestFailedBlobFileFailsItsCompactionAndIsDeleted` fails each operation in turn, so it also guards that order in a later Pebble. The rewrite of a blob file has no table. It waits for space,
but an I/O error in its last write or sync still ends the process with that panic, and not with a message.
