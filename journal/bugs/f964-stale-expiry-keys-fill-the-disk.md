# F964: refreshing a TTL filled the disk

**Found by** a model-written test of 0.5.0.

**How it showed.** 3 million overwrites of 10,000 rows (1.6 MiB) with a TTL of 30 days left a store of 207 MiB, of which 198 MiB outlasted the deletion of every row.

**Cause.** A write does not read the row that it replaces, so that row's key stays in the expiry index. The sweep deleted a stale key only once its time had passed.

**Fix.** The sweep's rounds also move a cursor through the whole index, cyclically (`kvstore/expiry_cycle.go`).

- Each write of a table with TTLs lets the cursor pass four keys that stay. Stale keys take no credit. So a cycle takes fewer writes than the index has keys, and an idle table costs nothing.
- Only a read of the row shows that a key is stale. The cursor reads 16 random rows of a page of 512 keys, and the rest only if at least half of those are stale.
- The cursor is not stored. The first cycle after a start gets 4,096 keys a second without any write, so restarts cannot keep it from the last keys. It also removes what 0.5.0 has left.
- A write during a round can make a stale key current again. The former guard kept every key whose time was not below the earliest one written to the table during the round, so one short TTL would have kept all future keys.
  The applier now lists the hashes of the keys that it writes during a round, and keeps exactly those.

The same run now peaks at 22 MiB in its samples, takes 3 MiB afterwards, and under 1 MiB after the deletions.

**Rejected without a trial.** Reading the old row in `Apply` puts a random read on every write. A pass without samples costs a table that is never overwritten several random reads for each write.

**Cost.** A write tests one bit, and one with a TTL hashes its index key while a round runs. In the background, a write of a table with TTLs costs up to four scanned keys and an eighth of a row read,
and each deleted key up to about two row reads, where it took one. These are counts from the design; throughput was not compared.

**Limits.** Stale keys that are the minority of their page can stay until their time. The sweep advances only while the store applies entries.

**Tests.** `TestExpiryIndexFollowsTheLiveRows`, `TestRestartedSweepDeletesFutureKeysWithoutWrites` and `TestSweepKeepsAFutureKeyThatIsWrittenAgainDuringItsRound` in `kvstore`.
