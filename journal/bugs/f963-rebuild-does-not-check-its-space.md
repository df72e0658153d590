# F963: a rebuild did not check that its copy fits

**Fixed.** The replica did not catch up. It caused no loss or wrong answer.

**Found by** a model-written test of 0.5.0 on separate machines, with disks of 7.8 GB. That was less than twice the store, which the manual asks for.

**How it showed.** A rebuilding node kept its outdated store while it staged the new one. It filled its disk three times, and each time began again with nothing staged.

**Causes.** The target learned of the shortage from a failed write. It then reported its source as silent, as after any failed attempt, so the leader chose another, and a change of source discards every staged file.
A restart of the target forgot the source too. These were found by reading; the three restarts of that run were not traced.

**Fix.**

- The target requests chunks only while the rest of the copy fits above the reserve of the store's disk. Otherwise it waits, and its log and `status` say how much it lacks. Once a minute it takes a new checkpoint, so that its peers pin nothing for longer.
- It then trims its own log, and deletes a store that an earlier repair has set aside.
- If the shortage has not fallen for 5 s, and the outdated store is at least as large, the node gives up that store. This is the repair of a damaged store, except that the staged files stay.
- A lack of space no longer changes the source. The staged files name their source, the leader prefers it, and the target waits for it as long as they would take to copy again.

| When may the store go? | Verdict |
|---|---|
| Whenever a source has a newer one | Wrong. With two data nodes that leaves one copy, and three members of a group could all do so at once |
| When a live majority has the node's whole log | Loses no write, but the node returns as a new incarnation without a vote. With three data nodes, one failure during the copy would then stop elections |
| **When that majority remains after one more failure,** and no fence, loss check or orphan log involves the node | Chosen. It covers a whole group of nine nodes. Three or four data nodes only get the message |
| Empty the store and keep the incarnation | Its stamp promises a log that it no longer has |

Staged files cannot serve another source, since [replicas have no file in common](../rebuild.md#several-sources-not-built). So a source that is lost for good still costs the copy.

**Result.** Five nodes, of which one had a tmpfs of 620 MiB with an outdated store of 282 MB. The checkpoint had 346 MB. The node reported 195 MB as lacking, gave up its store after 5 s, and was streaming 2 s later; `verify` found equal rows.

**Cost.** A copy no longer uses the reserve, so one that barely fitted now waits or replaces the store. The amount in `status`, the deletion of the store and the preferred source need cluster version 6.

**Tests.** `space_test.go` in `internal/engine/rebuild`, which replaces the expected failure, and `cases_rebuild_space_test.go` in the simulator. For the source: `TestFollowerKeepsTheSourceOfItsStagedFiles`,
`TestCheckpointComesFromTheSourceOfTheStagedFiles` and `TestStagedFilesOutliveARestartAndTheDatabase`.
