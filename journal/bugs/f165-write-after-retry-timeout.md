# F165: the Go client started a write after `RetryTimeout`

**Found by** a model-written test of the clients.

**How it showed.** With a caller's ID and a `RetryTimeout` of 1 s, `Commit` spent 4.5 s on `POSITION`, and then sent the write for the first time.

**Cause.** The fix of [F26](f26-caller-id-runs-twice.md) ignores a failure of `POSITION`, and every command makes at least one attempt.

**Fix.** If that failure comes after `RetryTimeout`, the call ends with it, as an attempt that had no effect.

**Test.** `TestWriteUnderACallersIDDoesNotStartAfterRetryTimeout` in `client`.

The `OUTCOME` and `LOSSES` before a resend could also start after `RetryTimeout`, the latter with a timeout of its own. An expired call now asks for neither (`TestCallAsksForNoOutcomeAfterRetryTimeout`).
