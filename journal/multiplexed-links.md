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

The node that verifies a login also asks the leader about it. A node that is behind may accept the right password under its former hash, and every other node would end that session. If the leader does not answer within a second, the login stands as [unsettled](bugs/f277-login-under-former-hash.md).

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

All processes ran on four cores of a shared machine, with other load and up to 20% steal, on tmpfs and without TLS. Each figure is one run, so only large ratios count. "Before" is 4ab1e67b.

Three nodes on two cores, and the routers on the other two. Each user has an idle connection to each router.

| Routers by users | Idle leader, cores: before | After | Idle routers, cores: before | After | p99 at 500 writes/s, ms: before | After |
|---|---|---|---|---|---|---|
| 200 by 1 | 0.35 | 0.08; 0.15 | 1.44 | 0.65; 1.04 | 32 | 25; 116 |
| 200 by 20 | Not repeated | 0.09 | | 0.64 | | 3 |
| 20 by 100 | 0.47, with 19% of the logins failed | 0.04; 0.06 | 1.87 | 0.09; 0.20 | 1,192, and 2 elections | 4; 27, and 1 election |

The second figures are from a run at a load average of about 100 on 32 cores. I did not find the cause of its election.
The first row is the gain of fewer probes alone. An idle gateway probes every 2.5 s instead of every 250 ms, the link to the leader asks for a status every 8 s and sends no probe, and a router without local reads measures its nodes every 8 s.
The active node's status is still fetched every 250 ms, because it carries the contact.

The longest gap between two writes, at 300 writes/s through two routers, with 1,003 tables:

| | Before, with 100 users | After, with 1,000 users |
|---|---|---|
| No event | 46 ms | 24 ms |
| A new table | 17 s | 27 ms |
| A new dictionary | 6 s | 27 ms |
| A switchover | 21 s | 78 ms |

In the runs with 1,000 users, the first two cases had only about 480 and 950 of them logged in. A first login takes one bcrypt, and a node computes one at a time, so all 1,000 took 90 s.

`run-scale.sh idle catalog` repeats both on the code of 0.5.0, with everything on three cores and 2 to 3% steal, and with all users logged in. Three samples each, on one cluster: with 200 by 20 the idle leader used 0.11, 0.12 and 0.14 cores.
The gaps were 23, 20 and 26 ms without an event, 28, 30 and 27 at a new table, and 56, 55 and 74 at a switchover. No write failed.

A restart of all nine nodes, at 300 writes/s. The second row is the gain of shared links alone, and is what a cluster gets before `finalize`.

| | Failed writes | Longest gap |
|---|---|---|
| 1 user | 0 | 0.8 s |
| 100 users, without tokens | 1,426 | 13 s |
| 100 users, with tokens | 0 | 1.3 s |

**What sharing costs.** One user floods a router, and another sends one write at a time through it. The second user had no error. Its p50 and p99, in ms:

| The flood | Before | After |
|---|---|---|
| None | 1.1, 5.0 | 1.0, 3.1 |
| 100,000 small writes/s from 1,000 connections | 9.8, 26 | 12, 24 |
| Writes of 500 KB | 1.7, 11 | 1.1, 7.7 |
| Reads of 500 KB | 1.5, 5.9 | 1.7, 5.5 |

At 8,000 writes/s, 100 users cost the same as one: 0.82 against 0.80 cores on the leader, and 0.36 on the router, with a p99 under 4 ms.

**4,096 users.** With two rights each, the control state has about 0.9 MB in a backup's manifest. Idle control traffic stayed at 17 kB/s, and a change of one user at about 480 bytes and 10 ms, because Raft carries commands.
A wiped node had rejoined after 0.5 s. A node finds a user by a binary search, so the users are sorted from cluster version 5 on.
The cost is the archive's history: each node keeps the last 1,024 catalogs until its log is trimmed, which took 212 MiB after the users had been created one by one. Just after that, an idle data node used 0.15 to 0.19 cores instead of 0.06 to 0.09; I did not profile it.

**Not simulated.** The simulator's routers use the gateway without sessions. The report by user has a directed test, and tests on real processes.
