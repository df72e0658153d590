# F26: one call of the Go client ran twice

**Found by** a model-written test of the known issues.

**How it showed.** With a retention of 1 s, `quorate add --id payment-1` lost its first reply. The client resent it after the ID was forgotten, and the counter rose by 2.

**Cause.** Under a caller's ID the client sent no `SINCE`, because an earlier process may have used the ID. That left its own resends unprotected.

**Fix.** The client takes a position before its first attempt. Once an attempt may have had an effect, the resends carry that position, and a forgotten ID ends in `ErrUnknown`.

Such a `SINCE` is true only of this call. In a later epoch than a fence's it would admit an unconditional write, although an earlier call's attempt may be behind that fence.
So before it resends an unconditional write, the client asks for the `OUTCOME`, and under a fence for `LOSSES`. If an earlier fence covers one of the tables, or it cannot tell, the call ends with `ErrUnknown`.

| Option | Why not |
|---|---|
| A `SINCE` on the first attempt too | It would pass a fence in the same way, and claim to precede the caller's earlier calls |
| Stop resending after a fixed time | The client does not know the retention, and its clock may stop |

**Cost.** An idle client asks for a position before a write under a caller's ID, as it does for a generated one. A resend of an unconditional write takes one more round trip.

**Tests.** `TestResendUnderACallersIDHasASinceFromBeforeTheCall` and `TestResendUnderACallersIDPassesNoEarlierFence` in `client`.
