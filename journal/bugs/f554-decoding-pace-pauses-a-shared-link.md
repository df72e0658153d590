# F554: one user's compressible values delayed every user of a router

**Found by** a model-written check of [shared links](../multiplexed-links.md), before any release.

**Cause.** A node that decodes a link's values paces their user, and does that by not reading the link. A link now carries all users. The router weighed such a write by its compressed size, so it sent all of them at once.

**Fix.** A router adds the expansion to the write's work weight, and queues it as a large call. Beside interactive clients, a user's values then expand by at most 64 MiB a second in each router, which is half of the pace of a node with one core.
A router with the router certificate has that limit too, because it cannot tell whether the node trusts it.

The table shows another user's p50 in ms, with a node on one core and 256 writes of one repeated byte in flight. Each figure is one run on a shared machine.

| Value | Links for each user (29a3bb64) | Shared links | The router's rate equals the node's pace | Half of it |
|---|---|---|---|---|
| 30 KB | 7.5 | 55 | 33 | 1.1 |
| 100 KB | 6.6 | 210 | 61 | 1.1 |

At equal rates the queue at the node never drained. The flood's own rate falls from 115 to 64 MB/s. A user who floods more routers than twice the leader's cores still reaches the node's pace.

**Test.** `TestHighlyCompressibleValuesDelayOnlyTheirUser` failed before the fix.
