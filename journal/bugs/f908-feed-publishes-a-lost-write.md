# F908: the feed published a write that a failover then lost

**Found by** a model-written test with two data nodes and a witness.

**How it showed.** b1 was paused, and a1 served alone. A consumer received an `ASYNC` write, and a1 restarted from an image that was 50 ms old. The row was gone, and the consumer's cursor got `ERR`.

**Cause.** The feed served every applied entry, and one of two data nodes can commit one alone.

**Fix.** With two data nodes, the feed ends at the last traced index that the leader has reported. That also bounds each `next`, each `$` and each saved cursor.
[Where the feed and the archive end](../feed-majority.md) has the options and the cost.

**Tests.** `traced_test.go` in `internal/frontend/feed`.
