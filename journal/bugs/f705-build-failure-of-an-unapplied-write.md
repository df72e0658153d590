# F705: the oracle rejects a build's failure that rests on an unapplied write

Fixed. It was an error of the simulator, and not of the product.

**Found by** simulator seed 930000625.

**Cause.** A committed row failed the build of an index. The cluster then lost its only current log and needed `quorate recover`, before any store had applied that row.
The oracle looked for the failure's cause only among the applied writes.

**Fix.** In such a run it also accepts the states that the undecided writes leave. Every other run has the same check as before.

**Test.** `TestSeedInWhichAnUnappliedWriteFailsABuild`.
