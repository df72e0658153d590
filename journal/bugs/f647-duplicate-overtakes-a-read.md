# F647: a resent read shows a later state than the duplicate that follows it

Fixed. The bug was never released.

**Found by** simulator seed 910001813, one of 2,100.

**Cause.** A connection pipelines a `GET` and then a write without a condition. The leader logs that write's conflict on a unique index, and fails before either reply leaves.
The gateway resends both. The `GET` then shows a later state than the replayed `CONFLICT`, because the gateway's order check knew only the keys that a write names.

Writes had the same fault. A resent put could conflict with the value of a later put of another key, or take a value that a later delete had freed. A resent delete could follow the conflict that its row had caused.
Queries, ranges, snapshots and conditions on other tables were already covered, because they name what they read.

**Fix.** A write that stores a value in a table with a unique index counts as a read of that whole table. The leader reports those tables in every reply batch, as a 64-bit Bloom filter of their names.
The filter comes with a catalog version, which counts the creations and drops of tables and indexes. Each call records the version before its first attempt.

- If the version at the order check differs, an attempt may have used an index that the gateway never saw. The check then treats every table of that connection as unique.
- If it changes after the check, all earlier attempts have run without the new index, so only a resend's own `duplicate` can be out of order. The gateway replaces that with `UNKNOWN`, unless the call is its connection's last.

The first fix had no version: a gateway kept the union of the filters while it had incomplete calls. That missed an index that was created and dropped between two replies, and one that was created between the check and
the arrival of the resend. Both were predicted from the code, and then reproduced in the simulator. A gateway under load also never forgot a dropped index.

| Rejected option | Why |
|---|---|
| Count a write whose `OUTCOME` is a conflict, the first fix | It passed the seed, but outcomes were queried only for calls with a shared key or a condition, and a pending conflict or a fence hides the conflict |
| Treat every table as if it had a unique index | Any pipeline of plain puts would get `UNKNOWN` for its pending writes after each reset of a stream |
| Read the indexes from the gateway's control state | A router's state has no indexes, and a node's may lag behind the leader's |
| Ask the leader about each table | It adds a round trip to every failover |
| Mark a table for good once it has had a unique index | It changes the stored state, and misses an index that follows the check |
| Let the leader refuse a resend under another catalog version | It adds a field to requests, and a refusal that must not cancel the ID. The gateway already sees the only harmful reply |

**Costs.** After a lost reply, an uncommitted pipelined write to such a table gets `UNKNOWN` once a later command has used the table, even if their values differ. The filter sets two bits for each table,
so by calculation it mistakes another table for one of them with a probability of 0.1% for one such table, 2% for five and 22% for twenty. That causes only these truthful errors.
So does the creation or drop of any table between a call's first attempt and its resend. A reply batch has at least two more bytes.

The simulator's oracle checks a duplicate's order against earlier reads, but not against later ones or writes of other keys. Only the directed tests cover those.

**Tests.** `internal/gateway/order_test.go` and `internal/verify/sim/cases_index_order_test.go`.
