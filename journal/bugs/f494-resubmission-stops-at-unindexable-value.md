# F494: a lost put that a later index rejects stopped every resubmission

**Found by** reading the resubmission's handling of errors against the new reply, before any release.

**Cause.** A put whose value an index rejects gets `ERR`. The resubmission treats an error that it does not know as a reason to stop, so each repetition stopped at the same write until the index was dropped.

**Fix.** The reply has the reason `unindexable`, for which the write is `skipped`.

**Test.** `TestResubmittedWritesMaintainAndObeyIndexes` failed before the fix. It also covers a unique value that one lost write releases and the next one acquires.
