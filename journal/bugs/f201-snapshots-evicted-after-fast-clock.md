# F201: every new snapshot was `LOST` at once after a fast clock

**Found by** a model-written test of reads. One of two reachable members was an hour ahead while 8,300 snapshots were taken. 65 s after the correction, every `AT` read and `export` failed.

**Cause.** A lease starts at the upper bound of the time, so those leases ended an hour late and filled the store's limit of 8,192. The store evicts the snapshot that expires first, which was then always the new one.

**Fix.** The order of eviction ignores how far a snapshot's own time was ahead of its frame. Its expiry is unchanged.
Evicting the oldest would end long exports first, and capping the lease by the frame's time would end live snapshots when a slow clock is corrected. Neither was built.

**Cost.** A scan of the 8,192 for each eviction beyond the limit. No format changes.

**Test.** `TestSnapshotsOfAFastClockAreEvictedBeforeLiveOnes` in `internal/storage/kvstore`.
