# F164: a takeover failed the first attempts of a connection that moved late

**Found by** a model-written test of the clients.

**How it showed.** After 200,000 conflicts at any time of the epoch, about half of 100 writes with new IDs got `UNKNOWN` when their connection moved 3 s into a router's takeover.

**Cause.** They were older than the successor's knowledge, so nearly every slot of the leader's table deferred them, and their renewal had expired.

**Fix.** Those of [F152](f152-pipeline-of-conflicts.md) and [F25](f25-held-attempt.md): the table is exact and holds no conflicts, and a write with an arrival time is always renewed.

**Test.** That of F152, `TestFailedAttemptsAffectOtherRequestsOnlyOfTheirUserAndOnceForgotten` in `internal/engine/txn`.
