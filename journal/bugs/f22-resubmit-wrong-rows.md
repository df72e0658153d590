# F22: `--resubmit` left wrong rows

**Found by** a model-written test of the operator's tools, in five ways.

All five had one shape: the resubmission judged a key by its version alone, and a version does not say who wrote it or how.

| How it showed | Cause | Fix |
|---|---|---|
| Two overlapping runs skipped and reordered writes | A run took the other's receipt for its own, and built on its own plan | It reads the stored row after each commit. A random number in that row says whose it is |
| A lost `ADD` landed on a newer `PUT`; also on a later lost `PUT`, in a repeated run | A counter's version may be an `ADD`'s or a `PUT`'s | On a table that keeps tombstones, the put of an integer leaves one too. The leader checks that it is unchanged (`IfLastReplaced`), so concurrent `ADD`s still pass |
| Two losses, in their order, ended with the older write | Only the same epoch's resubmissions were known | The lists of earlier epochs are read when a version is unknown, and positions are compared across epochs |
| A dropped table's rows entered its namesake | A record had only names | Its position must follow the table's creation ([F158](f158-resubmit-skips-new-table.md)) |

A tombstone for every put would have doubled the store's writes for as long as a loss is unacknowledged. Only an integer can be the base of an `ADD`, so no other put needs one.
Deriving it in apply from the entry's results fails when a put's value equals a sum, so the entry has a flag.

One case stays cautious. A counter that had changed when it received a lost `ADD` counts as newer than the puts of later losses, which are then skipped with that reason.

**Cost.** One more read per resubmitted write, and one more store write for each integer put on a table with a fence or an unacknowledged loss. The tombstones of puts, the position of a table's creation
and the random number need cluster version 4.

**Tests.** `internal/node/lostwrites/model_test.go` has overlapping runs over three losses with cancellations and forgotten IDs, and runs in any order between newer writes.
`TestLastReplacedConditionPassesOverAddsOnly` (`internal/engine/txn`) covers the leader.
