# F309: a change of the catalog or the leader stopped routers with many users

**Found by** a model-written stress test of release 0.4.0. With 100 users and 1,000 tables, a new table or dictionary stopped all writes through routers for 3.6 s, and a switchover for 13 s.

**Cause.** Each node sent the whole catalog on each user's links, and the router merged all users' tables for each copy. That is users squared times tables.

**Fix.** [One catalog for each router](../multiplexed-links.md#one-catalog), which changes by deltas.

**Test.** `TestUpdatesKeepExactlyTheCatalogOfTheSessions` in `internal/frontend/linkserver` bounds the size of each update.
