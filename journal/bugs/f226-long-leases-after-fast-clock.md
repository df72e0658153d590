# F226: after a fast clock, a user got no long snapshot

**Found by** a model-written test of the fix for [F201](f201-snapshots-evicted-after-fast-clock.md), on real processes.

**How it showed.** A user took 128 snapshots with `TTL 61` while one of two reachable members was an hour ahead. Long after that TTL, `SNAPSHOT TTL 120` was still `REFUSED`, and an export of 100 s failed with `LOST`.

**Cause.** The leader counted each toward the user's share until the upper bound of the time, plus its TTL.

**Fix.** It counts for its TTL on the leader's monotonic clock. The store's limit still bounds the snapshots that such a clock prolongs.

**Cost.** None.

**Test.** `TestLongLeasesOfAFastClockCountOnlyForTheirTTL` in `internal/engine/txn`.
