# Why 18,000 idle connections raised the p99

## Problem

Beside the main job, 18,000 idle RESP connections to one node raised the other clients' p99 by 2 to 3.6 times. The guess was that they
exceed the node's limit, and that each closed one reconnects after 1 s. That is true, at 6,500 connections a second, but the node's share
is small. A probe of `/readyz`, which has its own listener, stalled for 150 to 310 ms too.

| Profile of | Cores | Of which |
|---|---|---|
| The node, for this input | 0.4 | Mostly `accept`, `shutdown` and `close` in the kernel |
| Such clients, on the same machine | 4.0 | 2.7 in the kernel's search for a free port |

Linux tries all even ephemeral ports before any odd one. With more than 14,000 connections to one address, each `connect` therefore scans
14,000 ports. The clients took those cores from the cluster, the generators and the probes.

## Change

`interfacebench` sets `IP_LOCAL_PORT_RANGE`, with which the kernel tries every port in turn. The search fell from 54% of a profile of clients
and node to 0.6%. The node gets the same input as before, from one address, and did not change for it.

| p99 without / with the input, ms | Before, on a machine of its own | After, the same with much steal | After, on a shared machine |
|---|---|---|---|
| Anonymous | 17 / 43, 15 / 25, 12 / 29 | 54 / 24, 29 / 19, 1,081 / 500 | 40 / 66 |
| Logged in as one user | 17 / 28, 15 / 26, 17 / 21 | 30 / 35, 26 / 20 | 85 / 48 |

No later ratio exceeds 2, but the runs without the input were disturbed, so **the target is not yet shown on a quiet machine**. A smaller
test had three nodes on tmpfs, and all 6,700 other clients on the flooded one: 6.6 / 6.7, 5.2 / 8.2 and 5.4 / 10.8 ms.

## Rejected

| Option | Result |
|---|---|
| A limit on the rate of replacements | Not built. The flood would wait in the accept backlog, and so would every other new connection |
| No goroutine until a connection's first byte | 11,000 stacks make a collection take 60 to 74 ms, and without them it took 42 to 49. But the p99 of the smaller test was 8.3 and 10.5 ms against 8.7 and 9.5, and the node used 0.1 to 0.2 cores more. Built in `3706fb2`, and removed by the next commit |

On a quiet machine at `7bf8ece`, three runs of each input gave ratios of 0.8 to 1.7. The node took 0.6 to 1.1 more cores than without the input.

## Another user's new connection was closed

One user's idle connections leave about 124 of a router's descriptors for logins. Whenever those were taken, a new connection replaced the oldest of their largest owner.
Another user that opened more than that at once was that owner, and lost logins that only waited for the password hash. A test with 200 logins fails so at a node and a router.

| Option | Result |
|---|---|
| Replace an idle identified connection | Not built. Anonymous clients could then close the main job's connections |
| A larger reserve | Not built. It lowers the connection limit, and a larger pool exceeds it again |
| A connection that waits for the server is replaced only if such have half of the descriptors; a silent one after 100 ms, if dozens are | The test passes, but a probe was closed in the first benchmark run, probably because its busy process took over 100 ms to send `AUTH` |
| **The same, but a minority of silent ones first gets 2 s** | No error in five runs. A silent flood beside a full server delays new connections once, by up to 2 s |

That removed `Pool.Shared` and `Hold.ChangeOwner`. Wrong passwords beside a full server now delay new connections, where they used to be replaced; that was not measured.
