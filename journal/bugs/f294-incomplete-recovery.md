# F294: the simulator awaited a rejection that the design does not promise

**Found by** simulator seed 93291308 at bbe9588a, checker `progress`.

**How it showed.** After five failed mounts and a `declare-lost`, the fence lifted and a leader accepted writes, but the check for a complete recovery still failed after 30 s.

**Cause.** The fault injector. It assumed that the disk check notices every deleted orphan log. That holds for orphans from a truncation, which a stamp precedes. b3's had been relayed to it 34 ms earlier, and no stamp covered it yet.
The cluster was healthy, and the checker awaited a new incarnation of b3.

**Fix.** The injector treats the deletion of a relayed orphan log that no stamp covers as an unnoticed rollback, which it injects only within the rollback limit.

**Tests.** `TestDeletionOfAnUnstampedOrphanLogIsARollback` fails with the former injector. The excuse would also hide a stamp that never covers such a log, so `TestStampCoversARelayedOrphanLog` bounds the interval.
