# F771: a delayed transaction of a killed import creates a deleted row

**Open.** It is what remains of [F701](f701-killed-import-overwrites-later-row.md), whose conditions cannot tell a key that was never written from one that was deleted.

A paused node or a proxy delays a transaction that creates the key `k`, and the import is killed. Another client deletes `k`, with or without a put before that. The transaction then commits, unless another of its keys has changed.
A resumed import writes all of those keys, so after one the transaction commits only if every key that it creates has been deleted since, and it replaces no row. It never overwrites or deletes a later row.

A fix needs tombstones, or a record of recent deletions on the leader with a new condition. Both change stored formats.

**Test.** `TestKnownBugF771DelayedTransactionOfAKilledImportCreatesADeletedRow`.
