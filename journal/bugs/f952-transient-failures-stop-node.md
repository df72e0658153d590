# F952: Large reads were outside the budget, and transient failures stopped a node

**Found by** a model-written review.

| Defect | Fix | Test |
|---|---|---|
| A `QUERY` loaded 32 rows before it compared their sum with its byte limit: 27 MB for a limit of 3 MB | A batch omits the rows above their share of the limit, and those that belong in the page are read singly. The read [reserves](../memory-reservation.md) its memory | `TestReadsAllocateNoMoreThanTheyReserve` in `storeread` |
| Each of 64 workers could hold the block of a row of 1 MiB, which a first attempt then omits | Such point reads share 16 MiB | `TestPointReadsOfLargeRecordsShareOneBound` in `valuelog` |
| A failed `mmap` panicked | The record index does not grow, a filter is smaller, and the row cache skips the row. The write buffer and the index of request IDs retry for 30 s | `TestStoreOutlastsFailedMappings` in `kvstore` |
| Any error of the collector but a full disk stopped the node | As for a compaction, only damage, `EIO`, `EROFS` or a file whose rename is in doubt do. It retries after any other | `TestCollectorRetriesAfterAnErrorThatIsNoDiskFailure` in `kvstore` |

**Cost.** A query reads a row twice if that exceeds both 8 KiB and a 32nd of the byte limit. A node still stops if the memory for its write buffer stays unavailable, or if Go's runtime gets none.
