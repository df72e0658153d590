# F29: `consumer.drop` was `REFUSED` after it had dropped the consumer

**Found by** a model-written test of the clients, which cut the leader off during eight drops.

**Cause.** The drop repeats its read and its delete after an `UNKNOWN`, and returned the refusal of the next read.

**Fix.** Any failure after an `UNKNOWN` is `UNKNOWN`. `CHANGES` keeps its refusals, on which clients move to another node: its only effect is to save a
position that the client has declared processed, and the guide says so.

`switchover` had the same fault, by reading: it was `REFUSED` if the leader took the request without answering, or if another node than the named one took over.
Both are now `UNKNOWN`.

**Cost.** None.

**Tests.** `TestDropIsRefusedOnlyIfNoAttemptMayHaveSucceeded` in `internal/frontend/feed/consumers`, and `TestSwitchoverIsRefusedOnlyByTheLeader` in
`internal/node/admin`.
