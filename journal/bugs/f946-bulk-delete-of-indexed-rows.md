# F946: bulk deletes of an indexed table killed the leader

**Found by** a model-written test.

**How it showed.** 64 connections each sent one transaction of 1,000 deletes of rows of 15 KB. The leader of 400 MiB was killed.

**Cause.** The prefetch kept up to 16 KiB for each key, so 16 MiB for a request of 30 KB, before any limit counted it. Single patches in long pipelines had the same fault: each kept its row, its result and its entries while it waited.

**Fix.** A request prefetches at most 256 KiB of rows. It keeps them, and the edits made of them, only under a [reservation](../evaluation-memory.md), and drops them if none is free or if it must wait for a worker. The sequencer then reads a small row again from memory, and a worker any other.

**Cost.** A transaction of more than 16 operations may need a worker's job where the prefetch sufficed, and that job reads its rows in series. A write with documents takes the reservation's lock twice.

**Tests.** The shape `bulk_delete` of `TestMostExpensiveWritesStayWithinTheirReservations`, `TestWaitingSmallWritesHoldOnlyReservedMemory`, `TestAbandonedRequestsReleaseTheirMemoryInEveryState`, `TestSplitJobReleasesTheMemoryOfItsCopies`.
