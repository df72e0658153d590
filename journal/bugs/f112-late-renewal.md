# F112: `SNAPSHOT RENEW` succeeded for a snapshot that then ended

**Found by** a model-written test of the core, in 40 of 450 renewals within the last 10 ms of the `TTL`.

**Cause.** The leader checked the lease at admission, and logged the renewal up to 10 ms later. A frame in between expired the snapshot on every node.

**Fix.** The leader answers `LOST` unless its store still has the snapshot once it has applied the renewal. All nodes apply the same frames, so that is exact.
Logging a renewal at once would undo the limit on entries. A leader that has [lost the snapshot in a restart](f32-live-snapshot-lost.md) compares
[the lease of the connected node](f121-renewal-through-lagging-node.md) instead.

**Cost.** None.

**Test.** `TestRenewalFailsIfTheSnapshotExpiresBeforeItsEntry` in `internal/engine/txn`.
