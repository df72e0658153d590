# F133: an attempt that was older than its gateway committed after its resend was aborted

**Found by** a model-written test of the fix of [F25](f25-held-attempt.md).

**How it showed.** `AUTH` and a write waited in a paused router that had no link for that user. The client closed the connection, and its resend to the leader got `ABORTED`.
The router resumed, and the write committed (6 of 6 attempts; now 0 of 12).

**Cause.** A write that preceded a gateway's first samples got the first one, on the assumption that no client is served before it. But a router creates a user's gateway at the login,
and a successor in a takeover creates all of its gateways after the connections were opened. That first sample already included the resend, so the leader deferred nothing.

**Fix.** Such a write claims no knowledge and no epoch. The leader defers it if its ID has had any other attempt, and the gateway refuses it if the client has closed the connection.

| Option | Why not |
|---|---|
| No knowledge, but the present epoch | A failover during the pause would hide the former leader's refusal |
| Count the renewal timeout from the write's arrival | A slow login would fail a retry on an open connection |

**What remains.** The cases of F25. One of them is a predecessor that pauses in the middle of a takeover, and then passes on unread input when the successor's gateways have their samples.

**Cost.** [F25's second fix](f25-held-attempt.md) removes most of this from cluster version 4 on. It applies to writes under a client's ID that arrive before a gateway's third sample, about half a second after it starts. A retry takes one more round trip, as may a write whose slot in the leader's table has collided.
A client that has closed its sending half gets `UNKNOWN` with `reason=behind`, even for a first attempt: for example `AUTH` and a write with `ID` through `nc -N`, to a router where the user has been idle for 15 s.
A resend a second later succeeds. No message changed.

**Tests.** `TestFirstWritesOfAGatewayClaimNoKnowledge`, and `TestAttemptBehindAFirstLoginHasNoEffectAfterItsResendWasRefused` in `tests/protocol`. No test pauses a router in a takeover.
