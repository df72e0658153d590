# F159: a large page for a router, or a large request, counted as a silent leader

**Found by** a model-written test of the fix of [F79](f79-large-page-on-slow-link.md). The router's case is the same in 0.3.0.

**How it showed.** Through a router on a link of 2.5 MB/s, a `RANGE` of 4 MiB got `REFUSED no leader` on every attempt. Through a node or a router on 700 KB/s, a `TXN` of 4 MB got `UNKNOWN no leader`, and so did other clients' writes.

**Cause.** Probes and their answers wait behind a large message in either direction. The fix of F79 counted only a node's incoming replies as progress.
A router also closed its link to the leader after 1 s without an answer, and any link after 4 s without a status.

**Fix.** Whoever receives the bytes of an incomplete message says so, every 100 ms, with one shared reader.

| Receiver | Effect |
|---|---|
| The leader, from a node | It sends an empty reply batch on each stream of that node |
| A node, from a router, or from the leader while it relays for a router | It sends the router an empty probe answer with tag 0, which 0.3.0 ignores |
| A router, also of that answer | It restarts the link's status timeout, and its gateway's timer of silence |

A node that is receiving a large reply also no longer reports its leader as silent in its readiness and to routers.

| Option | Result |
|---|---|
| Count the transport's acknowledgements at the sender | Not built: they also arrive from a leader whose engine hangs, and a router's link has none |
| Send a router's local read to each node at most once | No gain: 24.1 s against 24.9 s, in one run each |

**Cost.** No format changes. Other commands of the same node, or of the router's user, still wait behind the message.
A router repeats a large `STALE` page on other links meanwhile, so that took four times its transfer time: 6.8 s at 2.5 MB/s, and 24 s at 700 KB/s.

**Tests.** `TestArrivingRequestIsNoSilence` (simulator), `TestStatusMayWaitBehindALargeMessage` (`internal/router`) and `TestNodeReportsProgressOfARoutersSlowMessage` (`internal/frontend/respserver`).
