# F392: `OUTCOME` said `pending` for an ID that was already cancelled

**Found by** a model-written check of recorded histories, on two data nodes and a witness: 2 replies in one run of 60 s.

**How it showed.** A client had `cancelled` from `CANCEL`, or a final `REFUSED`. The leader was paused, and its successor answered `OUTCOME` with `pending`.
That state says that an attempt can still take effect. None did, and a later `OUTCOME` said `cancelled` again.

**Cause.** While one of two data nodes serves alone, the leader withholds a cancellation until the witness can refute a rollback of it, which takes about 200 ms.
A new leader starts that count from nothing, so it also withholds the cancellations that its predecessor has answered. `OUTCOME` expressed that as `pending`.
The simulator's oracle accepts `pending` at any time.

| Option | |
|---|---|
| Answer `cancelled` for an inherited record | Wrong: the predecessor may have ended before that record was on a second disk |
| Wait for the witness | It needs a waiter without an entry in the commit tracker, for a period of 200 ms |
| **`UNKNOWN`, with "ask again"** | Chosen. `CANCEL` and a resend already answer so in that period |

A conflict still gives `pending`, since other states may follow `conflict`.

**Test.** `TestOutcomeOfACancelledIDIsNotPendingAfterAFailoverToOneOfTwoNodes`, which fails without the fix.
