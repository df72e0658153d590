# F105: two archivers wrote overlapping segments

**Found by** a model-written test of backups, as a lead from reading. It was then shown with mock nodes, not with processes.

**Symptom.** Two archivers began one archive together, on nodes whose logs start at different indexes. Each wrote its own chain of segments. Once one had stopped,
a replay reported a gap that did not exist, and `prune` deleted the segment that covered it.

**Cause.** A segment is created once under its first index, which joins two archivers only if they start at the same one. Readers took the nearest segment for the one that holds an index.

**Fix.** The first archiver creates the object `start`, and every other begins there. For archives that 0.3.0 began, a replay and `prune` look at up to 16 earlier segments if the nearest ends too soon.

**Cost.** One more object, which 0.3.0 ignores, and one more read for each replay.

**Tests.** `TestArchiversThatStartTogetherWriteOneChain` and `TestOverlappingChainsOfAnEarlierReleaseHaveNoGap` in `internal/storage/archive`.
