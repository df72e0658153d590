# F307: a failover needed DNS

**Found by** a model-written test with host names, network namespaces and its own name servers.

**How it showed.** Every name server failed while the cluster was healthy, and then the leader was killed. The survivors elected a successor over their open connections,
but accepted no write until DNS returned.

**Causes.** A link opens with its first message, so the new leader had never dialled its replicas on the replication channel, and no process kept an address.
Also, a dial cancelled its lookup when it timed out, after 3 or 4 s. The system's resolver waits 5 s for a lost reply or a dead first name server, so no lookup could then succeed.

**Fix,** all in `base/dial`:

- The process keeps the last answer for each name. Each dial still asks, waits up to 50 ms for the answer, and then uses the last one, much as in RFC 8767.
  An answer that arrives while the old address is silent joins the same dial.
- A lookup belongs to the process, and outlives the dial that began it.
- Nodes, routers and Go clients resolve every address that they may need as soon as they know it, and repeat that until each has one answer.
- `Client.Connect`, and so the command line, waits up to `RetryTimeout` for the first name that resolves. `DialTimeout` starts after that.

TLS gets the name, never the IP address, and every handshake identifies the node or its cluster. So an outdated address reaches no wrong peer, except for a client that has no cluster yet ([F366](f366-new-client-uses-an-outdated-answer.md)).

| Rejected option | Against |
|---|---|
| Open every link at the start | Up to 900 connections for ten nodes, and one reset would bring the fault back. It does nothing for clients |
| Use the last answer at once, and refresh it in the background | While the former machine still runs, a client would open a lasting connection to it although DNS works |
| Use the last answer only after the lookup has failed | A silent resolver fails after 10 s or more |
| Wait for the lookup when the old address refuses | During an outage of DNS, each dial of a dead node would take its whole timeout |
| Forget a name at `NXDOMAIN` | A name server that has lost its source of records may give that answer for every name |
| Refresh every name periodically | 60,000 clients would send thousands of queries a second. A node that has moved contacts its peers, whose replies refresh its name |

**A wrong guess.** A node at first omitted its own name, since it never sends itself a message over TCP. But `status` probes every streaming replica, the asked one included,
so during the outage that node showed itself as `unknown`, with a false warning about a floor.

| Name servers | Nodes | Longest gap between writes at the failover, one run each |
|---|---|---|
| Answer `SERVFAIL` | 3, leader killed | 0.19 s; with 0.4.0, until DNS returned |
| Silent | 3, leader killed | 0.51 s |
| Silent | 4 and a witness, leader killed | 0.32 s |
| Drop the first query for each name | 3, leader stopped | 0.08 s |
| Silent, through a router that had one seed | 3, leader killed | 0.31 s |

With a dead first name server, `quorate put` took 5.2 s and a router served after 5.4 s. With 0.4.0 the command failed, and the router did not serve within 30 s.

**What remains.** A process that starts during an outage has no answer, and waits. A node that moves during an outage is found once DNS returns. Stock Redis clients and the S3 client use their own resolvers.

**Tests.** `resolver_test.go` in `internal/base/dial`, `dns_test.go` in `internal/transport` and `client`, and `TestSeedsAndMembersAreResolvedBeforeTheirFirstDial` in `internal/router`.
They ask only the name server that `dnstest` starts on loopback.
