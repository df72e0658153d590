# F97: a full node denied a committed write

**Found by** a model-written test of the clients.

**How it showed.** A node at its connection limit answered the Go client's handshake with `ERR max number of clients reached`. The client returned that `ERR`, which means no effect,
for the resend of a committed write, and tried none of its other addresses.

**Cause.** Stock libraries recognize that text only with `ERR`. The Go client and the router took every `ERR` in a handshake for final.

**Fix.** Both read that reply as a refusal of this one node. They move on, and under a caller's ID the last such refusal is `ErrUnknown`. A new reason code was not chosen, because nodes of 0.3.0 send none.

**Cost.** If every node is full, a call tries until its `RetryTimeout`, and fails with `ErrRefused` instead of `ErrInvalid`.

**Tests.** `TestFullNodeDeniesNoEarlierAttempt` in `client`, and `TestFullNodeFailsNoLoginForGood` in `internal/router`.
