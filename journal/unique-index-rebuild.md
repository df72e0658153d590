# Uniqueness while a failover rebuilds an index

## The problem

A failover that may have lost writes of a majority replaces the indexes of the tables that it fences, because their merge can omit a write and keep a later one.
[F575's fix](bugs/f575-rebuilt-unique-index-accepts-duplicates.md) refused every new value of a unique index until its build had ended.
A build scans about 200,000 rows a second, so with 2 billion bookings no booking could be created for about three hours, right after the worst kind of failover.

## What can be wrong

Only merged rows can disagree with the old index. With W1 omitted and W2 merged:

| W1 | W2 | The old index after the merge |
|---|---|---|
| Changes a row's value from A to B | Changes it to C | Still has A, which no row has |
| Changes it from A to B | Changes another field, and carries the whole row | Lacks B |
| Changes it from A to B | Gives A to a second row, which a third write deletes | Lacks A, which the first row still has |
| Changes it from A to B | Gives A to a second row | Two rows have A. No index can be right, and the build fails with both keys. [It still constrains writes](bugs/f935-failed-rebuild-constrains-nothing.md) |

## Options

| Option | Assessment |
|---|---|
| Refuse every new value | The first fix. It remains the fallback |
| Accept every value, and let the build fail | That was F575 |
| Keep the old index unchanged as the constraint | Not built. It accepts duplicates in the second and third case |
| Omit a write whose predecessor is omitted | Not built. It would lose writes that their own rule has acknowledged, for the sake of derived data |
| Attach an omitted write's changes of indexes to the next merged write of its row | Not built. It would avoid the rebuild altogether, but needs the omitted write, and an orphan log can have a gap. The fourth case would still need a decision |
| Repair the entries of the merged rows in place | Not built. It must read each row as it was at the fork, and survive a failover in the middle, which needs a second kind of progress row |
| **Keep the old table as a superset of the values in use** | Chosen |

A constraint need not be exact to be safe. A write can take any value that is in no superset of those in use, and nearly every new booking has a value that the table has never seen.

## The design

The old table stays as a *predecessor* of the new one. The merge turns each removal from it into a put, and adds the values of every merged row, in the same entry. The leader derives those from the row, so they do not depend on any omitted write.
A write that adds a unique value reads that key in the predecessors too, along with the owner in the new index. Only a value that a predecessor has is `REFUSED`: a real duplicate, or one that was freed at or after the failover.
When the build has ended, the command `FinishIndex` removes the predecessors.

The predecessors count only if the first of them says that it is ready. That one row covers every doubtful case, and each then falls back to refusing all new values:

- The failover came during the index's first build.
- A merged row has no entries, because the index rejects it or because they would not fit the frame. The merge then overwrites that row.
- The predecessors are gone, and a later loss has taken the end of the build from the log.
- `quorate recover` merges offline and evaluates nothing, so it removes the predecessors.

A second loss during the build adds a second predecessor. A failover while the table is still fenced adds none, because that index is empty; otherwise a series of failed elections would add a read to every write for each.

## Checks

The simulator's check of every store now also requires that each unique value of each row is in the index or in a predecessor. `TestRebuiltUniqueIndexAcceptsOnlyValuesThatNoRowHas` produces the second and the third case with a rolled-back disk,
has another failover during the fence, and writes while the build is stalled. Random seeds seldom combine a unique index, a fence and a pending loss, so [a later check](checks-0.5.0-reads.md#unique-values-during-a-rebuild) added a random scenario. No test runs this on real processes.
