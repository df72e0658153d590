# F771: a delayed transaction of a killed import created a deleted row

**Found by** a model-written test. It was what remained of [F701](f701-killed-import-overwrites-later-row.md).

**How it showed.** A paused node or a proxy delayed a transaction that created the key `k`, and the import was killed. Another client deleted `k`, with or without a put before that. The transaction then committed.

**Cause.** An absent key has no version, so `IFABSENT` cannot tell a key that was never written from one that was deleted.

**Fix.** The import sends `UNDELETED` with its `SINCE`. The leader keeps the key hash and the index of its last 131,072 deletes, and refuses the write if one of them follows `SINCE` and has a key with `IFABSENT`.
It also refuses when it cannot know: `SINCE` is of an earlier epoch, precedes a forgotten delete, or precedes the table's replacement. The lookup of the request ID comes first, so a resend still gets its receipt.

A running import repeats a refused transaction with a new `SINCE`, and then bisects it. The refusal may be a false positive, so `--if-absent` omits no row for it.
The flag belongs to the request and not to an operation, so fingerprints, the log and the lists of lost writes do not change. It needs cluster version 6, which the import reads once, at its start.

| Rejected option | Why |
|---|---|
| A hash table of recent deletes, with the highest evicted index in each bucket | One overflow in any of a transaction's 1,000 buckets refuses it. By estimate, 9,000 deletes since `SINCE` overflow 1% of 65,536 single-entry buckets, so nearly every transaction would fail. A queue is exact until it wraps, and is written sequentially |
| Tombstones in the store | They cost every delete a row, and need an end |
| Apply the rule to every `IFABSENT` with a `SINCE` | Clients send positions that are up to 30 s old, and would get new refusals |

**Costs.** The leader holds up to 2 MiB, and appends 16 bytes for each delete. A flagged write scans the deletes since its `SINCE`. Each transaction in flight at a failover is sent once more.
An import cannot create rows while more than 131,072 deletes fit into the round trip of a one-row transaction.

**Tests.** `TestDelayedTransactionOfAKilledImportCreatesNoDeletedRow`, `TestUndeletedWriteIsRefusedAfterAPossibleDelete` and `TestImportRepeatsATransactionThatADeleteHasRefused`.
