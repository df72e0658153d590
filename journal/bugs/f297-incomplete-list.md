# F297: one lost disk left the list of lost writes incomplete

**Found by** a model-written test of the fifth promise. It sent `ASYNC` writes of 1 MB while the replicas' logs were stalled, and wiped the leader.
`losses --writes` omitted all 18 lost writes of the leader's own client, and 41 of 98 through a router. The list said that it was incomplete, and the promise had been weakened to match.

**Causes.** The only gateway that knew the first kind ended with the leader. A gateway acknowledged the second kind without retaining it once it held 64 MiB.

## A second machine for the leader's own clients

| Option | Verdict |
|---|---|
| Put the record in the epoch query, which every weak write already awaits | Rejected. The query precedes the write's position, runs in the control plane, goes to every member, and does not exist with `trust_clocks` |
| Send the leader's own clients through a replica, as a router does | Rejected: their `majority` writes and their reads would pay two hops, since a gateway does not know which scope a table has in force |
| Wait until a replica has stored the frame | Rejected: that is `ANY 2` |
| The leader builds the record | Rejected: it has only the digest of the request ID, and has released the operations by the time of the receipt |
| The gateway sends the record straight to another node | Rejected: a router on the leader's machine has no right to do that, and would need a second path |
| **The gateway sends the record on its stream, and the leader passes it to another node's gateway, the mirror** | Chosen. One path serves nodes and routers. The gateway resends, so the leader stores nothing |

The control state records the mirror in place of the gateway. So fences, loss checks and the list needed no change, and the mirror also reveals the rollback of a leader that was its own gateway (F91).
The mirror answers only in the current epoch. Otherwise a deposed leader could release a receipt after the mirror's report had ended.

A mirror that is silent for 200 ms loses its place for 10 s, and the resend after 250 ms goes to the next node. A receipt also leaves once its write is safe, so a failed mirror
delays writes only while the majority is slow too. The last of two data nodes has no mirror, and is recorded itself: it must keep serving.

### What the mirror gets

| Version | Result |
|---|---|
| Every record whole | Three simulator tests of saturated links failed. The second copy took the bandwidth that the replicas needed to catch up, and `ASYNC` writes timed out |
| No record of a write that a replica has stored, only its index | Those tests passed. But a leader and a replica that were only cut off together left a gap for ever, where release 0.4.0 had a complete list after the heal |
| **No values of such a write, and none while the leader's link is the limit** | Chosen. A leader's gateway that survives also reports, although no list awaits it, and the list prefers the whole record |

My first test for "the link is the limit" was the replicas' round trip. That also grows when their logs stall, which is when the values matter, and a test on real processes could not resubmit.
It is now the fan-out's own judgement, which checks the sockets' backlog.

I first let the gateway retain a write before the mirror had answered. It then reported a write whose client had got `UNKNOWN`. The mirror still can, as a gateway always could when its client's connection broke.

That judgement misses slow links of the replicas, and comes too late for a link that has just become slow: [F387](f387-mirror-on-slow-links.md).

## The memory limit

| Option | Verdict |
|---|---|
| Delay receipts at 64 MiB | Rejected. At an estimated 600 bytes a write, 40,000 writes/s fill that in 3 s. It would stop the weak scopes in the outage that they exist for, and the last of two data nodes for ever |
| Spill to disk | Rejected: a router has none |
| **Drop what a second disk has stored; then drop values; then delay** | Chosen. The leader sends the highest index on a second machine. While any replica follows the log, nothing is delayed |

A receipt that only `AWAIT`, `OUTCOME` or `CANCEL` has delivered was a gap after one lost disk too. It is now listed with what its gateway knew.

## Costs

- A weak receipt on the leader's machine takes one more round trip to the nearest data node, without a disk. Receipts at or below the safe index take no part.
- With no replica storing the log at all, each gateway acknowledges 64 MiB of whole writes and 64 MiB of abridged ones. Further `ASYNC` writes get `UNKNOWN`. The limit was the leader's 8 GiB.
- The leader's own clients now count like any node's. If the leader crashes and the mirror ends too, the loss check leaves a `possible` record after 10 minutes, where a rollback was silent before.

## Measurements

| Fault suite, clients on nodes and routers | Losses | Complete lists |
|---|---|---|
| Only `destroy-leader`, seed 6 | 38 | 38, with all 423 lost receipts |
| Also `destroy-group`, `recent-disk` and `kill-blocked-leader`, seed 5 | 18 | 8. These scenarios also end gateways and mirrors; I did not trace each gap |

`ASYNC` puts of the leader's own clients at 5,000 writes/s, with `trust_clocks`, 30 ms between groups, and five data nodes on four cores of a busy machine. The runs alternated, and 0.4.0 lacks other changes too.

| | Release 0.4.0 | With the mirror |
|---|---|---|
| Median, ms | 3.33, 0.63, 0.93 | 4.29, 2.24, 1.76 |
| 99th percentile, ms | 15.9, 3.4, 6.0 | 18.4, 7.8, 7.7 |

## Tests

`internal/verify/sim/cases_mirror_test.go`, and `TestLostWritesOfTheLeadersOwnClientAreListedAndResubmitted` on real processes.
The simulator's oracle now fails a list that awaits the leader's own gateway, and a gateway that omits a write which only one disk has stored.

Six directed tests need an execution in which no second process knows a receipt. They now stay at cluster version 4. Two others assumed that an interrupted append stores nothing, which their seed had decided; they now arrange it.
