# F188: after a stop of the leader's clocks, a held attempt passed a refusal

**Found by** a model-written test of the second fix of [F25](f25-held-attempt.md).

**How it showed.** The leader was frozen for 0.8 s and kept its epoch. A write then waited in a paused router, its resend was `REFUSED`, and it committed.

**Cause.** The gateway converted the arrival with offsets from before the stop, which were too high by its length.

**Fix.** Each answered batch also bounds the offset from above, and the gateway replaces every offset that this refutes by the present lower bound. A write that follows a failure is deferred first, so its own round trip makes that check.
A stop that is shorter than a request's way to the leader goes unnoticed.

**Test.** `TestHeldAttemptHasNoEffectAfterAStopOfTheLeadersClocks` in the simulator.
