# F942: transactions on array indexes took leaders to four times `memory`

**Found by** a model-written test.

**How it showed.** Six transactions of 500 rows, each with 1,000 elements under four unique indexes, took successive leaders of 1 GiB to between 1.8 and 4 GiB. The right reply is a conflict.

**Cause.** The limit of 3 MiB on changed entries was checked by the sequencer, after a worker had derived 64 MiB of them and read their owners. An entry counts about 30 bytes, and takes several hundred.

**Fix.** The worker stops at the row that exceeds the limit, and charges each index's entries to its [reservation](../evaluation-memory.md). The owner of a unique entry is read without its key if that is longer than the writer's, because 100,000 owners could have 1 KiB each.

The load test then showed a second mistake. Admission asked only whether the overlay had any room, and one such write adds 15 MiB to an overlay of 32 MiB. Another user's small writes were refused for that: 48 of 302.
A write with edits is now admitted only if its rows and entries fit its user's share, or if that user has no unapplied write.

**Cost.** While a unique index is being built, the removal of an entry that belongs to another row now counts toward the 3 MiB, although it is not logged.

**Tests.** The shapes `excessive_insert`, `excessive_delete` and `largest_insert` of `TestMostExpensiveWritesStayWithinTheirReservations`, `TestEditsThatOutgrowTheirMemoryTakeTurnsAndAllSucceed`, `TestChangesOfIndexesLeaveOtherUsersTheirPartOfTheOverlay`.
