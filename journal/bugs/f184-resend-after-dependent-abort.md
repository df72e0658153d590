# F184: a dependent write got `ABORTED`, and its earlier resend committed

**Found by** a model-written test of the second fix of [F25](f25-held-attempt.md).

**How it showed.** A pipelined `ADD` had read a write that aborted, and got `ABORTED`. Its resend had reached another node a second before, and then committed.

**Cause.** The leader dated a dependent's failure at its admission, assuming that its gateway repeats it. A gateway does so only if no command follows it.

**Fix.** The failure counts from the abort. If a resend is already waiting for the write, neither fails: each gateway repeats its attempt, or answers `UNKNOWN`.
Counting from the abort in that case too failed `TestResendOfADependentIsRetriedWithIt`, since the resend can be repeated first.

**Test.** `TestResendDoesNotContradictAPipelinedAttemptThatAbortsAsADependent` in the simulator.
