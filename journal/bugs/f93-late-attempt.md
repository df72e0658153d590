# F93: `ABORTED` said "never will"

**Found by** a model-written test of the known issues.

**How it showed.** An attempt that a proxy or a library holds can commit after its resend was `REFUSED` or `ABORTED`, although the table of errors said that an aborted write never will.

**Cause.** A retry under the same ID is a documented service, and [no implementation can tell the two apart](../delayed-attempts.md).

**Fix.** Release 0.4.0 changed only the table, because the arrival times of [F25](f25-held-attempt.md) cannot go further: a late attempt has the arrival of a retry.
Release 0.5.0 withdrew that service instead: both errors are [final for their ID](../final-errors.md).

**Tests.** `TestDelayedAttemptHasNoEffectAfterItsResendFailed` in the simulator, and `TestLateAttemptHasNoEffectAfterItsResendFailed` in `tests/protocol`.

**A limit of the fault model.** The ID of a write that is missing behind a fence can be reused: no running node knows that ID, so only refusing every client's ID on every table would exclude it.
