# F916: One failed rename set an intact store aside

**Found by** a model-written test.

**How it showed.** One `EIO` from the rename of a value file, in the flush that the scrubber starts, gave `stored data is corrupt`. A replica was rebuilt, and a cluster of one stopped for good.

**Cause.** The value log turned that error into text, so that it would not count as a full disk. The scrubber passed every error of its checkpoint to `classifyOpenError`, for which an error without an errno is damage. F7 was the same mistake in Pebble's files.

**Fix.** The scrubber flushes first, and returns that error as it is. So no error of a flush reaches that classification, whatever its form. The rename's error also has a sentinel, which the collector needs for [F952](f952-transient-failures-stop-node.md).

**Cost.** None.

**Test.** `TestFailedRenameInTheFlushOfAScrubIsNoDamage` in `kvstore`.
