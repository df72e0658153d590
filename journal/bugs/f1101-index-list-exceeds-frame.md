# F1101: a long abort list and a large entry exceeded the limit of a frame

**Found by** a model-written review, and shown on the batcher alone. It has not been seen on real processes.

**How it showed.** After a list of 300,000 aborted, suspended or decided indexes, a transaction with the most index entries joined the same frame. That exceeded 8 MiB, which the log refuses to store.

**Cause.** Only the entries' bytes ended a frame. A full overlay has about 700,000 writes, each of which takes 5 or 6 bytes in a list.

**Fix.** 8,192 listed indexes end a frame too. The longest list then shares its frame with at most 256 KiB of entries.

**Test.** `TestLongIndexListSharesNoFrameWithALargeEntry`.
