# F289: a prompt retry after `OUTCOME` said `aborted` got `UNKNOWN`

**Found by** a model-written test of [F284's fix](f284-attempt-within-a-tick.md), which had caused it. No release has the bug.

**How it showed.** A client polled `OUTCOME` until its write was aborted, and resent it at once on an idle connection. 18 of 45 retries got `UNKNOWN [reason=behind attempt=REFUSED]`.

**Cause.** A retry is dated up to three kernel ticks too early. The write's own error was delayed by that long, but `OUTCOME` reported the same abort at once.

**Fix.** The same delay applies to an outcome of `aborted`, on nodes and routers, over RESP and HTTP.

**Cost.** That reply, and those behind it on its connection, take three ticks longer. Other outcomes are not delayed.

**Test.** `TestAbortedOutcomeFollowsTheAbortByTheMaxErrorOfAnArrival` in `internal/frontend/respserver`.
