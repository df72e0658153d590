# F986: errors of the manual, and `plan` with a group of read replicas

**Found by** a model-written test that followed the manual as a new user, and a model-written review of its promises.

**How it showed.** `plan --down dr` called a group of read replicas unknown. The manual advised a router's restart that a restored cluster refuses, its walkthrough failed when repeated, and several pages contradicted the known issues. The README omitted the worst runs.

**Cause.** `plan` selected a group as a rule does, by its voting data nodes. The pages had been written before the exceptions were found.

**Fix.** `plan` selects every member of the group. The pages now state the procedure that works, or name the open bug.

**What remains.** Some promises are still worded more broadly in the guarantees than in the reference: the order of `STALE` reads in a pipeline, the finality of `cancelled` after `declare-lost`, and the 5 s for a leader with a saturated link.

**Test.** `TestPlanAcceptsAGroupOfReadReplicas` in `internal/node/admin`.
