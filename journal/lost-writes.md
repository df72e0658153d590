# Lost writes by name

## Problem

After `declare-lost`, a client learned an epoch and an index. To find out which bookings were gone, every application had to keep its own receipts
and ask `AWAIT` for each. The only other copy of a lost write is in the gateway that acknowledged it, for the moment of the reply.

## What a gateway keeps

Each reply batch carries the safe index. A gateway encodes a write whose receipt is above it, and frees it once a later reply has passed it.
A strict receipt is never above it, so a strict write costs one comparison in the gateway and one in the leader.

| At the memory limit | Verdict |
|---|---|
| Refuse or delay weak writes | Rejected: `ASYNC` exists for the time when replication is stuck |
| Drop the oldest | Rejected: one user would evict another's writes |
| Do not retain the new write, and remember the highest such index | Chosen. The list is incomplete only if that index is lost. [F297](bugs/f297-incomplete-list.md) has since limited this to writes on a second disk |

## Knowing that a list is complete

The dead leader alone knew who had receipts. Routers come and go, and have no identity in the cluster.

| Option | Verdict |
|---|---|
| Await every data node and every known router | Never complete: the leader's own gateway is among them, and nobody knows the routers |
| Look for gaps between the reported indexes | The end of the lost log is unknown, and not every entry has a receipt |
| Name each gateway in the data log first | That entry cannot become safe in exactly the situation that loses writes |
| Name it in the control state first | Chosen. It is the rule of table grants: record it, then rely on it |

A receipt above the safe index waits until its gateway is recorded, or the write is safe. The first version proposed the gateway when such a receipt was due.
That put a second control commit behind the grant's, and three process tests showed a leader with an open grant that could not acknowledge during a partition.
Now a weak write proposes its gateway as soon as any table grant is needed. The leader removes a gateway 10 s after its last such write, once all are safe.
 So a router that ended long ago does not spoil a list, and a node that served only strict writes is never awaited.

## Where the list is

The control state is copied whole on each change, so it cannot hold 64 MiB for each gateway. A new kind of log entry would need its own store prefix,
checkpoint, backup and router checks. An internal table has all of that, and dropping it is the cleanup when a fence lifts without a loss.

Gateways report when the fence arises, not when it ends in a loss. An operator may take hours, and routers restart meanwhile. The index of the loss
record filters the rows when they are read. Every key names its user, so the leader confines a router with a check of the key alone.

## Resubmission

| Question | First idea | What was wrong | Now |
|---|---|---|---|
| Exactly once | Reuse the request ID | IDs are forgotten after 15 minutes | The ID, and a row in the list that the same transaction creates |
| Is the key newer? | Compare its version | A delete leaves no version, so a lost put would revive a row that was deleted later | The tables keep their fence's tombstones until the loss is acknowledged, and the leader checks them |
| | Scan the change feed for deletes | The log is trimmed within minutes at 40,000 writes/s | |
| Two lost writes to one key | | The first resubmission makes the key newer than the second | The rows map each new version to its lost index. `IFVERSION` is translated in the same way |
| `ADD` on a changed counter | Skip it | Every booking shares a counter, so none would be resubmitted | It is applied within its bounds, and the counter stays newer for later puts |
| `IFVERSION` on a lost `ADD` | Translate it unless the counter is newer | After a skipped or unlisted `ADD`, it passed on a sum that its client never saw | A record has its receipt's sums, and a resubmission marks the counters that differ. Later puts still apply |
| An error midway | Pass on its code | `REFUSED` denied the writes that had committed | `UNKNOWN`, in the node for its page and in the client for earlier pages |
| A guard fails | | A conflict under a client's ID is final for that ID | A resubmission logs no conflict |

Merged entries would have given "only if newer" for free, but they apply each key by itself. That is right behind a fence, where nothing has read the table,
and breaks atomicity afterwards.

Writes were first resubmitted one at a time, with an `OUTCOME`, a read of each key and a commit in series. Consecutive writes without a common key cannot affect each other's plans, so they
now read concurrently and commit in one pipeline, which keeps their order. 1,000 bookings on 2,000 counters, with 2 ms between nodes, took 0.52 s, against 14.9 s with groups of one (one run each).
Writes to a single key remain serial.

## Receipts from queries

A client whose reply was lost can get its receipt from `AWAIT`, `OUTCOME` or `CANCEL`, through a gateway that never saw the operations. The list then lacked that write and could say that it was complete.
Such a reply now waits for its gateway's record like any other, and the gateway reports the position. Calling every such list incomplete would have been simpler, but usually another gateway has the write.
So only a position without a record became a gap, which named it. Since F297 it is listed as an abridged write.

## Measurements

On a machine with a load average near 100 on 32 cores, so only the counts resolve 2%. Instructions are Cachegrind's, as the difference between two run lengths.

| For each strict write | Before | After |
|---|---|---|
| Gateway (`BenchmarkWrite/safe`): instructions | 8,793 | 8,813 |
| Gateway: bytes allocated | 982 | 982 |
| Gateway: CPU time in 5 runs, ns | 1,451 to 1,624 | 1,491 to 1,735 |
| Leader (`BenchmarkLeaderLoop`): instructions | 14,696 | 14,507 |
| Leader: allocations | 8 | 8 |
| Leader: busy time in 7 runs, ns | 7,128 to 9,781 | 8,175 to 10,130 |
| Nine nodes at 15,000 bookings/s, 3 runs: CPU time, µs | 303 to 358 | 239 to 484 |
| The same: allocations, which follow the batch size | 29 to 33 | 24 to 41 |

A retained write of 300 bytes costs the gateway one allocation of about 600 bytes, and about 1 µs.

| Fault suite | Losses | Lost receipts | From gateways that survived | Listed | Complete lists |
|---|---|---|---|---|---|
| Nodes and routers, seed 5 | 24 | 852 | 571 | 571 | 0: the leader's gateway always had clients |
| Only routers, seed 7 | 18 | 1,774 | 1,774 | 1,774 | 18 |
| Only routers, which also fail, seed 6 | 16 | 809 | | 809 | 11. Routers also ended just before losses |

## Not covered

- A loss record that a restore creates, or the torn log of one of two data nodes, has no list, and says so.
- Until [F297](bugs/f297-incomplete-list.md) added the mirror, writes through the leader's own client port ended with it.
