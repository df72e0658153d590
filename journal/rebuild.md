# Rebuild: connections, resumption and the source's disk

## Problem

A checkpoint came over one connection, with at most 8 MiB in flight. A restart of its source, or a minute without its target, began the copy
again from zero: hours at 2 TB. A target that was stalled but alive kept its source's replaced files for ever. And the leader served the
checkpoint whenever every peer lagged by half a second, which is when it has least to spare.

## Several sources: not built

Key ranges were [built and measured later](rebuild-convergence.md).

| Option | Verdict |
|---|---|
| Rows by key range, from snapshots of several replicas | Values are in blob files by time of writing, so each source reads at random, and the target compacts everything again |
| Files by key range | Replicas flush at different indexes, so no two have a file in common. Pebble v2.1.7 cannot ingest tables with blob files |
| The log from a second replica during the copy | It moves the pinned log to the target. Applying it still takes as long, and a log ahead of its store is a new state for every repair |
| **One replica's files, over four connections** | It reaches `rebuild_rate`. Beyond that, the target's link and disk are as much a limit as the source's |

## Changes

- The target spreads its requests over four connections, with up to 32 MiB in flight. Loss is detected per connection.
- The source checks a file's blocks from its first chunk on. Before, the last chunk waited for that, and the window shrank behind it.
- The target keeps each staged file whose source, name, size and modification time recur in the next checkpoint. Name and size alone are not
  enough: idle replicas flush equally large tables under the same numbers.
- So a checkpoint is cheap to give up. A source does so after a minute without a new request, or when three quarters of its free space are gone.
  The target asks the same source again, for as long as each checkpoint has less to fetch than the one before.
- The target waits for a silent source as long as its staged bytes would take to copy again, up to five minutes.

## Result

Three nodes behind the fault proxy, 2.4 to 2.9 GB, 8,000 writes/s, one run each. The machine's load average was 28 to 93, and higher in the earlier runs.
The changes were measured together.

| MB/s, limited to 210 | Before | After |
|---|---|---|
| No fault | 206 | not run |
| 30 ms round trip | 84 | 193 |
| 1% loss | 42 | 90 |

The p99 varied fivefold without a rebuild on that machine, so these runs say nothing about it.

On separate machines, with a 3 ms round trip and 50,000 writes/s, the earlier code already copied 10.4 GB at 175 MB/s, and had caught up 25 s later, after the load had ended.
The 27 MB/s of 0.1.0 did not recur.

At 90,000 writes/s the new code fetched 100 to 165 MB/s from a source with 5 GB free. That source released its checkpoint after 50 s, 40 s later, and at once again.
The target kept 4.0, 7.7 and 5.7 GB across these, and had 13.8 of 16.4 GB when the run was ended. The source's disk did not fill.
