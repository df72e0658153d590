# F291: a stop or a closed connection let a command skip its check for an outage

**Found by** a model-written test of the fix for [F288](f288-sigterm-skips-http.md), on real processes. Over RESP 0.3.0 has it too, and that fix brought the same trigger to HTTP.

**How it showed.** A node got SIGTERM, or its HTTP client disconnected, while an unconfirmed `table alter` or `node remove` probed the members. The command committed, and writes stopped.
A `status` in progress called every node unreachable.

**Cause.** Cancelled probes made every member look down, so each requirement was unmet already, which needs no confirmation. The command was then proposed although its context had ended.

**Fix.** A call whose context has ended proposes nothing, begins no unconfirmed handover, and reports no status or plan. It is `REFUSED` with `closing`.

**Cost.** None beyond those refusals.

**Test.** `TestOperationWhoseProbesAreCancelledIsRefused` in `internal/node/admin`. The original scripts pass.
