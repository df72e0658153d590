# F121: a lagging replica renewed an expired snapshot

**Found by** a model-written test of the [fix of F32](f32-live-snapshot-lost.md), which caused it. After a switchover, `RENEW` succeeded 3 s after the expiry.

**Cause.** The replica told the leader that it held the snapshot, and judged the lease by the time of its own applied log.

**Fix.** It sends the end of its lease, and the leader compares that with the time by which leases end, at admission and again when it logs the renewal.

**Cost.** A replica that has not applied an earlier renewal sends too early an end, so a leader without the snapshot may answer `LOST`.

**Test.** `TestLaggingReplicaRenewsNoExpiredSnapshot` in `tests/outdated`.
