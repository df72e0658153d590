# F275: the HTTP resend of a committed write got `ERR` if the node could not read its body

**Found by** a model-written test of the fix for [F268](f268-refused-body-without-id.md), on real processes. 0.3.0 has it too.

**How it showed.** About 1% of the requests that the input budget revoked got `400 ERR`, and so did a body that stalled for 60 s. `ERR` says that the request had no effect, although an earlier attempt had committed.

**Cause.** An error of the body's reader, or of the wait for a decoder, counted as an invalid request.

**Fix.** Both are refusals, which a write gets as `UNKNOWN`.

**Cost.** A body with invalid chunks also gets `UNKNOWN` or `REFUSED`, with the same message as before.

**Tests.** `TestUnreadableBodyOfAWriteIsUnknown` and `TestWriteWhoseWaitForADecoderEndsIsUnknown` in `internal/frontend/httpapi`.
