# A model-written check of the stalled leader and of table grants

It tested the fixes of [F306 and F59](stalled-leader.md) and of [F308](bugs/f308-grant-without-a-gain.md), without having written them. Real processes ran on four busy cores, and each case ran once unless it says otherwise.
Channels were blocked in a copy of the development cluster's proxy. Large packets were lost in network namespaces, with TLS and an MTU of 1,000 on a bridge port.

## Found and fixed

| Bug | What happened |
|---|---|
| [F382](bugs/f382-small-requests-hid-packet-loss.md) | On real sockets, a leader that lost large packets was never replaced |
| [F383](bugs/f383-resignation-without-a-successor.md) | With a channel blocked between all nodes, elections repeated and reads failed |
| [F384](bugs/f384-stall-with-two-nodes.md) | With two running data nodes, a leader that got no requests stayed |
| [F385](bugs/f385-resignation-on-shared-limit.md) | A healthy leader resigned for its replicas' slow links |
| [F386](bugs/f386-grant-with-a-distant-mirror.md) | A table grant saved no time through the leader's own gateway |

## What held

| Case | Result |
|---|---|
| The leader's log or confirmations blocked | Writes continue after 3.3 s, and reads after 0.2 s. One election |
| Its requests or replies blocked | 2.1 and 2.5 s |
| Its hints blocked | No election |
| Its link at 400 kB/s, between groups that are 30 and 150 ms apart | One election; the longest gaps were 2.2 and 4.8 s |
| Its log blocked while `async` writes continue | No election |
| Disks of all replicas at 1.5 and 5 s a write; full disks in the simulator | No election, and reads continue |
| Overload: 40,000 writes/s offered to nine nodes that commit 15,000, and 8,000 writes in flight on three | No election in 30 s |
| A cluster with nodes of 0.4.0, under an old and a new leader | No resignation and no malformed message. After `upgrade finalize`, as above |
| Groups 30 ms apart, healthy or with 60 ms more delay | No grant without `trust_clocks` |
| The same with the replicas' disks at 100 ms | A grant. `async` takes 67 ms, or 37 ms with `trust_clocks`, and `majority` 201 ms |

## What remains

- **A resignation can fence a table.** Only the leader held 20 `async` writes, and both its log and its merge channel were blocked. Its successor refused writes to that table, and marked its reads as in doubt, until the fault ended. The fence lifted 0.1 s later, with all 20 writes.
  A leader that stayed would have served that table's reads and weak writes, but no `majority` write to any table.
- A node whose requests are blocked in both directions can serve its own clients only while it leads. It resigns in favor of the other nodes' clients.
- With every node's disk at 1.5 s a write, there is an election and reads fail. Release 0.4.0 does the same.
- With 1,500 writes/s on a leader's link of 1.3 times the log, one of four runs had 3,070 failures. That is the 2 s of the rule, so only a shorter timeout would cut it. In the other three, another node led before any write failed.

## Can the rule be simpler?

With the timeout of 15 s removed, `TestClusterConvergesAfterRandomFaults` passes 60 seeds of nine nodes under `all`, where 10 failed before the successor check. There were 34 checks and one resignation.
The exception after a failover stays nevertheless. The check cannot see a backlog that is bound by CPU on fast links, and a failover at peak load was not measured without it.
The exception for replies is still needed: `TestRepliesOnEqualLinksCauseNoHandover` fails without it.

## The changed tests

- `TestFailuresWithoutAMajorityLogNothingAndLeaveTheirIDsOpen` now stops four of nine nodes. Its assertions are the same, and five nodes are still a majority, so only the blocked log causes its errors. It is as strict as before.
- `TestLeaderOnASaturatedLinkIsReplaced` replaces the expected failure of F59, without its `async` case, in which the leader stays by design. It requires exactly one election, after which every write succeeds.
- `TestRepliesOnEqualLinksCauseNoHandover` had stopped testing anything. The simulated link now queues by connection, so the test's 16 connections shared one queue, and no write failed. It sets them again, and asserts that writes fail.
