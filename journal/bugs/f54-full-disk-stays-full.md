# F54: a full disk stayed full

**Found by** a model-written stress test, on small file systems.

## Snapshots

**How it showed.** A replica that had filled its disk kept over 200 expired snapshots, and with them 800 MB of overwritten rows. And one reader's snapshot kept a dropped table for an hour, while all writes were refused.

**Cause.** A lease ends by the time of the applied log, and a full disk stops the log. Nothing else ended a snapshot.

**Fix.** Below the reserve, a node releases each snapshot that precedes a write or a table's drop, as a restart would. A timer for expired leases would have ended only the first case.
Releasing all of them would have made an `export` from a full cluster impossible; a snapshot that holds no garbage stays.

**Cost.** A read at such a snapshot goes to the leader, and is `LOST` if its disk is full too.

**Test.** `TestFullDiskReleasesOnlyTheSnapshotsThatHoldGarbage` (`internal/storage/kvstore`).

## Expiry

**How it showed.** Rows with a TTL filled three disks to the reserve, and then never expired.

**Cause.** The leader skipped every delete while it refused clients' writes.

**Fix.** Deletes continue below the reserve, until the leader's log itself is refused at half of it. One scan is outstanding, and a node below its reserve trims its log, so they take little of it. They keep their values, which the change feed promises.

**Test.** `TestRowsExpireWhileAllDisksAreBelowTheirReserve` (simulator).

## SIGTERM on a full disk

**How it showed.** On a full tmpfs, a node that was told to stop exited with status 1, in three ways.

| Cause | Fix |
|---|---|
| The store's last flush found no space | That is a warning now, if nothing else has failed. The log holds every entry that the store has not flushed |
| The stop came while the store waited for space to open, and Pebble reported the manifest's error as a failure of the engine | `Open` returns the error of the cancelled wait |
| The scrubber's checkpoint waited for space, so the stop timed out after 20 s. Pebble also deletes no file during a checkpoint | A checkpoint fails instead of waiting. The scrubber and a rebuilding replica try again |

**Tests.** `TestStopOnAFullDiskSucceedsAndLosesNothing` (`internal/node`), `TestCancelledOpenReportsAFullDisk` and `TestCheckpointFailsOnAFullDiskInsteadOfWaiting` (`internal/storage/kvstore`).

## A start without the ballast

**Cause.** A start deletes the log's spare segment, which frees at least 1 MiB. But the log allocated a new one at once, before the store could write its manifest.

**Fix.** Without a ballast, the log allocates only after the store has opened, and has written a new ballast from what is left. With one, the order stays: the log needs that space to append.

**Test.** `TestNodeWithoutBallastStartsInTheSpaceOfItsSpareSegment` (`internal/node`).

## Still open

Both end when space is added. The expected failures are `TestKnownBugF54…` in `internal/storage/kvstore`.

- A start waits if the disk has no free byte, no ballast and no spare segment. Pebble needs a new manifest to open for writing, and the node has nothing else that it may delete.
- A store without room for one compaction cannot free its garbage, because Pebble needs new files to drop old ones. No fix was tried. The reserve keeps that room unless it is smaller than a compaction, or another program takes it.
  With the value log this is narrower: a file without live rows is freed with no space at all, also while a flush is blocked (F425), and any other needs room for its own live rows, at most one write buffer.
