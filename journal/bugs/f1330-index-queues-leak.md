# F1330: The leader kept memory for every index that it had ever written

**Found by** a model-written review of [the leader's reads](../leader-reads.md), and a test of it.

**How it showed.** On a node with `memory = "400MiB"`, each round created a table with 16 array indexes, wrote three rows of 900 elements, queried each index and dropped the table.
After 80 rounds no table was left, the live heap had 332 MiB, and a write was refused for lack of memory. The build before those changes leaked too, but served all 120 rounds.

**Cause.** The overlay's `indexKeys` never removed an index. An empty one kept the capacity of its queue, up to 4,096 keys of 56 bytes, and 32 KiB of chains. No budget counted that.

**Fix.** An index without a key leaves the map, and its memory goes to a `sync.Pool`. Removing only dropped indexes would leave up to 260 MB for 1,000 existing ones.
Without the pool, a lightly loaded leader would allocate the queue and the chains again for most writes.

**Cost.** A deletion and an insertion in a map whenever an index's queue has been empty. It was not measured. In 200 rounds the node now uses at most 255 MiB, of the samples in every tenth round.

**Test.** `TestIndexKeysKeepNoIndexWithoutKeys` in `txn`.
