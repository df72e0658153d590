# F1280: `recover` failed after an interrupted recovery in place

**Found by** a model-written test of the fix of [F1210](f1210-feed-lacks-restored-copies.md), on real processes.

**How it showed.** `recover --in-place` was killed while it committed 3,000 suspended writes. `recover` without `--in-place` then exited with "frame at ... does not continue the log". Nothing was lost.

**Cause.** The new log starts at the recovered position, but got only the copies of this run. It lacked the frames that the interrupted run had appended.

**Fix.** Those frames go to the new log first, also if the survivor's store has applied them. Starting the log after them was rejected, because the feed would then lack their writes.
The new log also syncs once for each MiB instead of each copy. In single runs with 3,000 copies, the command took 0.6 s instead of 1.4 and 1.9 s.

**Test.** `requireSameInPlace` in `internal/node/backup` now also creates a cluster after each interruption, in every recovery test.
