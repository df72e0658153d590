# F155: an idle connection's write counted as old

**Found by** a model-written test of the clients.

**How it showed.** After a pipeline that exactly filled a router's read buffer, and 40 s of silence, a write with an ID got `UNKNOWN`, as if it had waited all that time.

**Cause.** A read that fills the buffer cannot reset the input's age, because TLS may hold more. The next read then waited for as long as the client was idle.

**Fix.** The age is also updated just before the socket itself is read, when nothing is buffered. That is the fix of [F166](f166-attempt-waits-inside-tls.md) too.

**Test.** `TestPipelineThatFillsTheBufferDoesNotAgeLaterInput` in `internal/frontend/respserver`.
