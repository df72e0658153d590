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

## Not fixed

A store without room for one compaction cannot free its garbage, and a start on a disk without a free byte waits if its ballast file is gone. Both end when space is added.

**Still open.** No fix was tried for these two: Pebble needs new files to drop old ones, and to open. The reserve and the ballast keep that room unless another program takes it.
The expected failures are `TestKnownBugF54…` in `internal/storage/kvstore`.
