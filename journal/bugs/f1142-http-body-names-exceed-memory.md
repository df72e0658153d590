# F1142: One HTTP body killed a node or a router

**Found by** a model-written test of the fix for [F941](f941-condition-with-long-operand.md).

**How it showed.** A `txn` of 27 MiB whose value was `{"base64": {...}}`, with three million members, killed a leader of 400 MiB whose caches were full.
Three bodies with one member name of 27 MiB killed a router. Neither request is valid, but both are within the limit of a body.

**Cause.** The check before decoding skipped values and patches, and counted only the number of other tokens. The decoder keeps a map of each object's names to find a repeated one,
and an error copies the names on its path several times.

**Fix.** That check now sums the names in values and patches, and rejects more than a transaction can hold. Above 32 KiB of them, decoding reserves 40 times their size from
[the reservation](../memory-reservation.md). A token outside a value may have 64 KiB, which exceeds every valid one.
Decoding with repeated names allowed would need no map, but would also accept a repeated field of the request, which can lose a condition.

**Cost.** A body with a large object waits for its turn at the reservation, and takes a codec slot twice. The error for a key above 64 KiB names its offset instead of the key's limit.

**Test.** `TestBodiesAllocateNoMoreThanTheyReserve` in `httpapi`.
