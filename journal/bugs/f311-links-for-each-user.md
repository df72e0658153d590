# F311: idle cost grew with routers times users

**Found by** a model-written stress test of release 0.4.0. Twenty routers with 100 idle users each saturated the nodes, and caused elections. User 257 was refused by an undocumented limit.

**Cause.** Each pair of router and user had its own gateway, four links, status queries and probes.

**Fix.** [Shared links](../multiplexed-links.md), fewer probes while idle, and a limit of 4,096 users.

**Tests.** `TestUsersShareTheLinksAndKeepTheirOwnIDsAcrossARestart` in `tests/router`, and `TestUserLimitAndOrderFollowTheClusterVersion` in `internal/metadata`.
