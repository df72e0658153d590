# F908: the feed published a write that a failover then lost

**Found by** a model-written test with two data nodes and a witness.

**How it showed.** b1 was paused, and a1 served alone. A consumer received an `ASYNC` write, and a1 restarted from an image that was 50 ms old. The row was gone, and the consumer's cursor got `ERR`. With four data nodes, the feed likewise had writes of only two.

**Cause.** The feed served every applied entry, and half of the data nodes can commit one.

**Fix.** With an even number of data nodes, the feed ends at the last position that the leader has reported on a majority. That also bounds each `next`, each `$` and each saved cursor.
[Where the feed and the archive end](../feed-majority.md) has the options and the cost.

**Tests.** `majority_test.go` in `internal/frontend/feed`, and `TestFeedOmitsWhatOnlyHalfOfTheDataNodesHave` in `tests/feed`.
