# A fence that ends without an operator

## Problem

After the leader's machine was destroyed, a table with `ASYNC` writes refused every `IFABSENT` insert until an operator ran `declare-lost`.
For a table of tracking events, hours of refusals cost more than the last milliseconds of writes. The options were compared by argument.

## Options

| Question | Option | Result |
|---|---|---|
| What happens | The leader proposes `declare-lost` | Not built. That bars an incarnation, so a long partition would turn an intact voter into a lost disk. It also gives up the node's synchronous writes, on any table |
| | **The fence stops awaiting its `ASYNC` grants** | Chosen. The node keeps its vote and store, and sets its orphans aside when it returns |
| Whose clock | The leader's monotonic clock | Not built. One jump gives writes up early, and each failover restarts the wait |
| | **The [cluster time](cluster-time.md)** | Chosen. The fence stores the upper bound, and expires by the lower, as a row does. The state machine compares them under the tables' present settings |
| Several tables | Each lifts by itself | Not built. A transaction can span tables, and a later orphan may have read an earlier one, so the rest could not be merged |
| | **The longest timeout, and none if any table has none** | Chosen. No table loses a write through another's setting |

## What a loss record cannot say

It now has the time of the failover, and every node logs it as a warning with the tables' names. It has no count, and `OUTCOME` of a lost ID is
`not_found`: the survivors have the same state whether the leader acknowledged no further write or many. `AWAIT` of the receipt's position answers `LOST`.

## The simulator

A fifth of the tables get a timeout between 10 ms and 2 s. The oracle checks each expiry against the true time, and excuses only writes
without a synchronous receipt, which must still be on the old leader's disk at the end.
