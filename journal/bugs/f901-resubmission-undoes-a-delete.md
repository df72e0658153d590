# F901: with two data nodes, a resubmission undid a confirmed delete

**Found by** a model-written review, and shown on real processes.

**How it showed.** One of two data nodes served alone, acknowledged a put and an `ADD` on `bookings`, and rolled back. The failover fenced only `events`.
During that fence a client deleted the row and replaced the counter, under `majority`. `losses --resubmit` then restored the row, and added to the new counter.

**Cause.** [F880's fix](f880-loss-record-omits-unfenced-tables.md) added the unfenced tables to the record at the lift. A resubmission relies on a tombstone for every delete since the loss, but those tables began to keep them only with the record.

| Option | Result |
|---|---|
| Give the unfenced tables a record without a list | Not built: their writes could not be resubmitted |
| A separate loss check beside the fence | Not built: an epoch has one list, and a receipt for a merged write would refute that check |
| Fence every table | Not built: each crash of that node would stop them all |
| **The failover stores that check in the fence** (`Fence.LogCheck`), and its tables keep their tombstones from then on | Chosen |

The lift takes the tables and the awaited gateways from it. So it also leaves a loss check if the table grants are beyond doubt and only the log grant is not, which it omitted before.
A restore or a recovery during the fence records it as a possible loss, like any other check.

A fence from before `upgrade finalize` has no such field. With two data nodes, the leader then keeps the tombstones of every table while it stands.

**Cost.** A field in the control state, and a tombstone for each delete during such a fence.

**Tests.** `TestUnfencedTableKeepsTheTombstonesOfTheTimeOfTheFence`, at both cluster versions, and `TestLiftLeavesALossCheckForTheGatewaysOfALogCheck`.
