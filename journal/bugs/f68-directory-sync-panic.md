# F68: a failed sync of the store's directory was a panic

**Found by** a model-written test of storage, and a model-written review.

**How it showed.** `serve` and `restore` exited with status 2 and a stack trace, instead of status 1 and a message. No data was lost.

**Cause.** Pebble v2.1.7 panics if the directory's sync fails after it has moved a marker file. It also dereferences nil if the last write, sync or close of a rewritten blob file fails.
Both can happen in its own goroutines, where no caller can recover.

**Fix.** Those two kinds of file never return an error. They record the store's failure and block, as `Fatalf` does, and the node exits with 1.
A checkpoint moves its markers in the caller's goroutine, so there the panic becomes the checkpoint's error, and the store continues.

**Cost.** None.

**Tests.** `TestFailedDirectorySyncFailsTheOpen`, `TestFailedSyncOfARewrittenBlobFileStopsTheStore` and `TestFailedWriteOfAScrubIsNoDamage` (`internal/storage/kvstore/read_fault_test.go`).
