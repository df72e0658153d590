# F1053: a write without an ID could commit by its gateway's resend, and again by `--resubmit`

**Found by** a model-written review of [F925](f925-resubmission-after-a-final-error.md).

**How it shows.** The mirror lists a write whose receipt is still delayed. Its gateway survives, and resends it after the lift. Once that ID is forgotten, `--resubmit` commits it again.

**Cause.** Only attempts under a client's ID cleared the [flag](f21-resubmit-after-final-outcome.md) of an unused ID.

**Fix.** So does an attempt under a generated ID whose first attempt was in an earlier epoch.

**Cost.** While a list exists, each such resend reads one more row. **Test.** `TestMirroredWriteIsNotResubmittedAfterItsGatewaysResend`.
