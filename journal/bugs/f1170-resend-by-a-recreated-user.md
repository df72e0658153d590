# F1170: one call committed twice after its user was dropped and created again

**Found by** a model-written test on real processes. The fix of [F927](f927-recreated-user-inherits-ids.md) had caused it, and no release had it.

**How it showed.** An `ADD` of the Go client committed, and its receipt was lost. A script dropped the user and created it with the same password. The client logged in again, and its resend added the amount a second time.

**Cause.** The new user's requests have other keys, so the lookup found no record. The check of `SINCE` asked only whether records had been forgotten since.

| Option | Verdict |
|---|---|
| Look up the former user's key too | Rejected: the new user would get the former one's receipts again |
| Let the client notice the new identity at its login | Rejected: clients of 0.5.0 and other libraries would not |
| **A `SINCE` before the user's `CreatedAfter` gets `UNKNOWN` with `stale_since`, if its name was dropped** | Chosen. It covers `CANCEL` and `OUTCOME` too, and clients already handle that reply |

A node's or a router's own resend carries the former user's credential, and was already answered with `UNKNOWN`.

**Cost.** A client that outlives its user fetches a new position for its next write.

**Limits.** A client's resend without `SINCE` is a request of the new user. A drop before `upgrade finalize` is not remembered.

**Test.** `TestResendByARecreatedUserIsNoNewRequest`.
