# F312: 500 feed consumers fell behind without bound at 2,000 writes/s

**Found by** a model-written stress test of release 0.4.0. Each consumer followed its own table, and needed 4 changes a second. The p99 delay was 6 s after 9 s, and rising.

**Cause.** Each consumer filtered every frame and asked the store for its aborted indexes, two at a time, and a router sent all of them to one replica.

**Fix.** [One index of each run of frames](../feed-at-scale.md), by table and key hash. Routers also use their standbys.

**Test.** `TestPartitionsShareOneDecodeAndWakeOnlyForTheirOwnKeys` in `internal/frontend/feed` counts the reads of the log and of the store.
