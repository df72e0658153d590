# F647: a resent read shows a later state than the duplicate that follows it

Fixed, except for the two cases under "Not covered". The bug was never released.

**Found by** simulator seed 910001813, one of 2,100.

**Cause.** A connection pipelines a `GET` and then a write without a condition. The leader logs that write's conflict on a unique index, and fails before either reply leaves.
The gateway resends both. The `GET` then shows a later state than the replayed `CONFLICT`, because the gateway's order check knew only the keys that a write names.

Writes had the same fault. A resent put could conflict with the value of a later put of another key, or take a value that a later delete had freed. A resent delete could follow the conflict that its row had caused.
Queries, ranges, snapshots and conditions on other tables were already covered, because they name what they read.

**Fix.** A write that stores a value in a table with a unique index counts as a read of that whole table. The leader reports those tables in every reply batch, as a 64-bit Bloom filter of their names.
A gateway keeps their union while it has incomplete calls, so a dropped index still counts. A cluster without a unique index sends no further byte and no further `OUTCOME`.

| Rejected option | Why |
|---|---|
| Count a write whose `OUTCOME` is a conflict, the first fix | It passed the seed, but outcomes were queried only for calls with a shared key or a condition, and a pending conflict or a fence hides the conflict |
| Treat every table as if it had a unique index | Any pipeline of plain puts would get `UNKNOWN` for its pending writes after each reset of a stream |
| Read the indexes from the gateway's control state | A router's state has no indexes, and a node's may lag behind the leader's |
| Ask the leader about each table | It adds a round trip to every failover |

**Costs.** After a lost reply, an uncommitted pipelined write to such a table gets `UNKNOWN` once a later command has used the table, even if their values differ. The filter sets two bits for each table,
so by calculation it mistakes another table for one of them with a probability of 0.1% for one such table, 2% for five and 22% for twenty. That causes only these truthful errors.

**Not covered.** The check uses the filter of the new stream's first replies. It misses an index that is created between those and the arrival of the resend,
and one that is both created and dropped while the gateway gets no reply. The simulator's oracle checks a duplicate's order against earlier reads, but not against writes of other keys; only the gateway's test covers those.

**Tests.** `TestResendKeepsItsOrderWithWritesThatUseAUniqueIndex` and `TestResentReadDoesNotFollowADuplicateOfItsPipeline`.
