# F60: damage that was found during a flush started a loop of repairs

**Found by** a model-written test of storage, on real processes.

**How it showed.** A replica repaired itself once a second for 15 to over 90 s, left a `rejected-*` directory each time, and neither served nor exited.

**Cause.** Once the store had failed, `Store.Close` returned after 100 ms while Pebble was still flushing. The repair renamed the directory under it,
so the flush could never end, and the next `Open` failed on Pebble's lock of that path. That error has no errno, and counted as damage.

**Fix.** After damage, `Close` waits for the database. It can still be blocked, by a failed or full disk, or for 15 s by compactions that the damage stops.
It then returns `ErrStillOpen`, and the node exits after its one repair, as it does when other files do not close. The error of a lock is never damage.

**Cost.** A repair begins after the running flush.

**Test.** `TestDamagedStoreClosesAfterItsFlush` (`internal/storage/kvstore/read_fault_test.go`).
