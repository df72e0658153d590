# Shared links

**Problem.** A router ran [one gateway for each user](router-gateway.md), each with its own links, probes, status queries and copy of the catalog. A model-written stress test of release 0.4.0 found three effects:

- Idle cost grew with routers times users. With 20 by 100, the idle leader used 0.8 cores, and 500 writes/s had a p99 of 4.3 s and two elections. With 200 by 20, 317 of 4,000 logins succeeded (F311).
- Every node sent each user's whole catalog at each change, and the router merged all users' tables for each copy. With 100 users and 1,000 tables, a new table stopped writes for 3.6 s, and a switchover for 13 s (F309).
- After a restart of the nodes, each ran one bcrypt for each user. With 100 users, errors lasted 16 s (F314).

**Decision.** A router has one gateway and one set of links. A login is a *session* on each link, and a request names its session.

## One stream, or one for each user

| Option | Verdict |
|---|---|
| A router credential, with the user as a claim | Rejected, as before: an application's machine could act as any user |
| A gateway for each user on shared links, dormant while idle | Not built. It needs no change at the leader, and ends the idle cost. But 200 routers with 20 busy users are still 4,000 streams with one request in each batch, and a dormant user's first request needs a round trip to open its stream |
| **One gateway, whose requests name sessions** | Chosen. A node's gateway already serves many users fairly. What the leader kept for "the user of a stream" needed new rules, below |

| The leader or the node kept by user | Now |
|---|---|
| Who may replace a stream | Whoever has the router's secret ID |
| The record of gateways with unsafe receipts | One entry for the router, marked by `SharedRouterRun`, so the stored form is that of 0.4.0. An entry for each user would need the user of every response, and 200 by 20 exceeds the 2,048 entries |
| The report of lost writes | The router sorts its writes by user, and stores each user's rows in that user's session. The last row needs only the router's ID, so a dropped user cannot block the others' report. That user's writes count as omitted |
| The user of a mirrored write | The router states it, and the node accepts a user that has ever had a session on the link. Only open sessions would be too few, because a logged write still gets its receipt after a revocation |
| Budgets of links, streams and deferrals | A link may use the share of any of its users. With a fixed user, that one could exhaust its share through other links, and so stop everybody on the router |
| The choice of a replica | One for the router. Its probes run as the node itself, so no user's backlog makes a node look slow |

The change also removed the rule that refused a connection's commands after an `UNKNOWN` write and a change of user. Both users' writes are now in one stream.

**A wrong guess.** I assumed that every request of a gateway comes from a client. The outcome queries before a resend do not, and the node had filled in their user. They were denied, so a switchover gave pipelined writes `UNKNOWN`. An existing test failed in every run.

## Sessions without a hash

| Option | Verdict |
|---|---|
| Open each session with a round trip | A failover would wait for it |
| A token that is an HMAC under the user's password hash | It needs no new state, but backups hold the hashes, so a backup would become a login to the running cluster |
| Store the verified digests on each node's disk | They are fast hashes of passwords, and help no other node |
| **An HMAC of the hash and the password, under a replicated key** | Chosen. Backups and archives omit the key. The token ends with the hash, and is useless without the password. It also fills the node's cache of passwords, so the connections for `CHANGES` and `ADMIN` need no hash either |

Opening a session has no answer. A node whose state precedes the user keeps the session pending, and delays only a batch that uses it. Blocking the link instead would make a lagging replica useless to all users whenever one is new.

The key needs cluster version 5. Before that, a router has every node verify a new password beforehand, as 0.4.0 did, and takes a link to a restarted leader only once that has hashed all sessions.

The node that verifies a login also asks the leader about it. A node that is behind may accept the right password under its former hash, and every other node would end that session. If the leader does not answer within a second, the login stands, and F277 remains for that case.

## One catalog

A node compares two states once, and sends each link the tables that changed and that any of its sessions may read. A new link starts with the sum of the digests of the router's catalog, and gets no copy if that is current. So a failover transfers about 1 KB and the sessions.

| Option for a new link | Verdict |
|---|---|
| The changes since the router's version | Nodes keep no history of states |
| The router lists each table's digest | 12 KB for 1,000 tables, before the link has a session. The answer would also tell which table IDs exist |
| **One sum, and the whole catalog if it differs** | Chosen. It differs only at a router's start, or if the catalog changes during the dial |

The router keeps, for each link, which tables that node has sent. A single set would be wrong: a node that has read the end of one session and not the start of the next removes a table that another node relies on.

## The order of an upgrade

A router that spoke both protocols would keep all of the old code. A node that serves both needs about 40 lines, because an old link is a link with one fixed session. So nodes come first, and routers last.
With the released binary, 20 users and 300 writes/s through two routers, a cluster went forward, back, forward and through `finalize` without an error. The longest gap between two writes was 33 ms. A takeover before the nodes' upgrade failed with that reason, and the old router continued.

## Measurements

See below.
