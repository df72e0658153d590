# F904: with a unique index, `--resubmit` reordered writes and skipped one for good

**Found by** a model-written test on real processes.

**How it showed.** One lost write freed a unique value, and the next took it. The first had to be repeated, because the node's tombstone was outdated. The second had conflicted meanwhile, and a third then committed to its key.

**Cause.** Writes without a common key share a pipeline, as if they were independent. A unique index makes them depend on each other.

| Option | Verdict |
|---|---|
| One write at a time on a table with a unique index | Rejected: groups of one were [29 times slower](../lost-writes.md#resubmission) |
| Repeat a duplicate whenever an earlier write is repeated | Rejected: if an index was created after the loss, the later of two equal values could still win |
| **Each transaction checks the mark of the one before it** | Chosen. The order then holds for every write, also in the change feed, and the code needs no knowledge of indexes |

**Cost.** One more check in each transaction. A write that the leader rejects voids the rest of its pipeline. The next pipeline has twice as many writes as have ended, so many rejections take linear work.

**Tests.** `TestResubmissionThroughALaggingNodeKeepsTheOrderOfAUniqueValue`, and the [simulator's oracle](../resubmission-oracle.md).
