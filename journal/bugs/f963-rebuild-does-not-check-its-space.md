# F963: a rebuild does not check that its copy fits

**Open.** The replica does not catch up. It causes no loss or wrong answer.

**Found by** a model-written test of 0.5.0 on separate machines, with disks of 7.8 GB. That was less than twice the store, which the manual asks for.

**How it shows.** A rebuilding node kept its outdated store while it staged the new one. It filled its disk three times, and each time began again with nothing staged.
It should make room where that is safe, or say how much it needs.

**Cause.** The manifest gives the checkpoint's size, and `Transfer` knows the free space, but only sources and holders of the log use that. The target learns of the shortage from a failed write.
The outdated store stays until the install. A staged file is reused only for the same source, so a change of source discards all of them. Whether that caused each of the three restarts was not traced.

**Tried.** No fix. A comparison alone would leave the node as far behind; making room needs a rule for when its outdated store is certainly not the last copy of anything.

**Test.** `TestKnownBugF963TargetStagesACheckpointThatDoesNotFit` in `internal/engine/rebuild` shows the missing check. It does not cover the restart from nothing.
