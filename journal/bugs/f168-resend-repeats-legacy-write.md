# F168: the Go client's resend ran a write of release 0.1.0 again

**Found by** a model-written test of the clients. The fixes of [F26](f26-caller-id-runs-twice.md) and F33 caused it together, so no release had it.

**How it showed.** `ADD ... ID order-1` committed under 0.1.0. After the upgrade, `quorate add --id order-1` lost the connection of its first attempt, got a new receipt, and the balance was 200 instead of 100.

**Cause.** The resend carried a `SINCE` that precedes only its own call. The leader takes a `SINCE` after a record of 0.1.0 as proof of another request, and ignores the record.
The client asked for the `OUTCOME` before the resend, but only to look for a fence.

**Fix.** If that outcome is `committed` at or before the client's position, the resend's `SINCE` is the position just before that write. The leader then answers as it does without a `SINCE`, and with `UNKNOWN` if it has forgotten the ID meanwhile.
In a cluster with users, `OUTCOME` already fails for such a record, which ends the call.

| Option | Why not |
|---|---|
| Resend without `SINCE` | The leader may forget the ID between the `OUTCOME` and the resend, which is F26 |
| End the call with `ErrUnknown` | The repetition of a write of any later release would lose its receipt |

**Cost.** None.

**Test.** `TestResendUnderACallersIDHasASinceFromBeforeItsCommittedWrite` in `client`.
