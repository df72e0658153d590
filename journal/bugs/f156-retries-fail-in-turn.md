# F156: a pipeline of retries failed one write per round trip

**Found by** a model-written test of the fix of F141.

**How it showed.** 500 pipelined retries after `REFUSED` met a stall of their node for 1.2 s. All got `UNKNOWN`, one after another, over 22 s.

**Cause.** Each was deferred for its own earlier attempt and was too old for a renewal. The gateway refused it, and resent the rest with the same old knowledge.

**Fix.** The leader defers no retry for a refusal on the same connection, and a write with [an arrival time](f25-held-attempt.md) is always renewed. The 500 retries now succeeded, in 1.4 s.
Before `upgrade finalize` a renewal can still expire. At the second such refusal in a pipeline, the gateway fails all of its expired writes together.

**Cost.** That last step can give `UNKNOWN` to first attempts between the retries.

**Tests.** `TestFailedAttemptExcludesNoLaterOneOfItsConnection` in `internal/engine/txn`, and `TestExpiredRenewalsOfAPipelineFailTogether` in `internal/gateway`.
