# F98: one damaged log record stopped the feed with `ERR`

**Found by** a model-written test of the clients, which flipped a bit in a running replica's log. Routers and the Go client took the `ERR` as final, it named a
server path, and the node started no repair.

**Cause.** The feed returned its disk's errors as they were, and every plain error becomes `ERR`.

**Fix.** A failure of the log or the store is `REFUSED`, and is logged on the node. Its reason is `archive_failed`: a new one would be more exact, but clients and
routers of 0.3.0 already ask the other nodes on that. Damage that a second read finds too starts the repair, as if the scrubber had found it.

**Cost.** None.

**Test.** `TestDamagedLogSendsTheConsumerToAnotherNode` in `internal/frontend/feed`.
