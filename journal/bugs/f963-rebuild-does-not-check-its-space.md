# F963: a rebuild did not check that its copy fits

**Fixed.** The replica did not catch up. It caused no loss or wrong answer.

**Found by** a model-written test of 0.5.0 on separate machines, with disks of 7.8 GB. That was less than twice the store, which the manual asks for.

**How it showed.** A rebuilding node kept its outdated store while it staged the new one. It filled its disk three times, and each time began again with nothing staged.

**Causes.** The target learned of the shortage from a failed write. It then reported its source as silent, as after any failed attempt, so the leader chose another, and a change of source discards every staged file.
A restart of the target forgot the source too. These were found by reading; the three restarts of that run were not traced.

**Fix.**

- The target requests chunks only while the rest of the copy fits above the reserve of the store's disk. Otherwise it waits, and its log and `status` say how much it lacks. Once a minute it takes a new checkpoint, so that its peers pin nothing for longer.
- It then trims its own log, and deletes a store that an earlier repair has set aside.
- A lack of space no longer changes the source. The staged files name their source, the leader prefers it, and the target waits for it as long as they would take to copy again.

The first version of this fix also deleted the outdated store, if a majority would remain after one more failure. That was [wrong](f1300-rebuild-deletes-confirmed-writes.md), so only an operator does it.

Staged files cannot serve another source, since [replicas have no file in common](../rebuild.md#several-sources-not-built). So a source that is lost for good still costs the copy.

**Cost.** A copy no longer uses the reserve, so one that barely fitted now waits. The amount in `status` and the preferred source need cluster version 6.

**Tests.** `space_test.go` in `internal/engine/rebuild`, which replaces the expected failure, and `cases_rebuild_space_test.go` in the simulator. For the source: `TestFollowerKeepsTheSourceOfItsStagedFiles`,
`TestCheckpointComesFromTheSourceOfTheStagedFiles` and `TestStagedFilesOutliveARestart`.
