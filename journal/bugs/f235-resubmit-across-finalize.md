# F235: after `upgrade finalize`, `--resubmit` added a lost `ADD` to a newer put

**Found by** a model-written test of the upgrade, on real processes. It is a gap in the fix for [F22](f22-resubmit-wrong-rows.md).

**How it showed.** An `ADD` was lost, a client put 500 into that key, and the operator finalized the upgrade and resubmitted. The counter was 501.

**Cause.** A put leaves a tombstone only from cluster version 4 on. The resubmission took its absence as proof that only `ADD`s had changed the key.

**Fix.** The control state records the epoch in which the cluster reached version 4, also for a restore of an earlier backup. A write that was lost before it is skipped, with that reason, if its counter has changed since.

**Cost.** Such an `ADD` is skipped even if only `ADD`s have followed. One number in the control state.

**Test.** `TestLossFromClusterVersion3AddsToNoChangedCounter` in `internal/node/lostwrites`.
