# Checks of patches, conditions and indexes

These checks are model-written, by a model that had not written the features. They ran on four cores of a machine whose load average was 75 to 150, so times show only large effects.

## As a first user

The booking service went from five tables to two. A hold has 2 operations instead of 5, a confirmation 1 instead of 5, and a listing is a query instead of a range and a read for each row.
It needs no outbox, because the feed has the whole row after a patch.

| Friction | Change |
|---|---|
| Every copy of a service must list, create and wait for its indexes, and may race with another | `EnsureIndex`, which also notices another definition |
| `quorate query --gt -5` took the number for a flag | Accepted |
| `QUERY t i GE "a" EQ 1` applied the bound to the second field, and returned nothing | `ERR` |
| A patch does not return its row, so a confirmation reads it afterwards | Unchanged |

About 120 requests, covering the sentences of both guides and their malformed forms, got the documented replies through a router: in RESP, and a sample in HTTP and on the command line.

## In the fault suite

A list of every matching row would need a model of the whole table at one position. Instead, an item's head and shadow carry the item's name and the write's ID as indexed fields, and a query of that name returns what a range returns.
So every existing check of reads applies, for all four kinds of read. A conditional insert is decided by a unique index, and a third index is built and dropped throughout.
Its table has clients of its own, because a fenced table with an index refuses all writes, which would have changed what the other tables test.

The check of a conditional insert's conflict accepted any earlier state as its cause, and so would have missed an entry that outlasts its row. It now needs a state that can have been current during the request.

| Run | Queries | Duplicates | Applied patches | Violations |
|---|---|---|---|---|
| 5 nodes, 100 s, 23 scenarios | 1,084 | 595 | 6,741 | 0 |
| 9 nodes, 170 s, faults of disks, leaders and clocks | 1,238 | 575 | 6,162 | 0 |

Every replica's indexes equalled their table at the end. A build whose queries ignore the overlay's entries had 3 violations in 12 s.

The first run on nine nodes stopped in `kill-all-two-stay-down`, which demanded a leader without two data nodes after a power loss. The rollback limit of three ([F6](bugs/f6-simultaneous-images.md)) had ruled that out,
and the guarantees say so, but the scenario had not followed. It now demands the documented maximum: the witness and one data node. The second run had the same seed.

## Attempts

| Attempt | Result |
|---|---|
| One user's costly patches beside another's patches of a 20 KB row | [F574](bugs/f574-one-user-starves-large-patches.md). Before the fix, 4 of 5 failed. After it, 131 of 131 succeeded, with a median of about 70 ms on saturated cores |
| A duplicate while a failover rebuilds a unique index | [F575](bugs/f575-rebuilt-unique-index-accepts-duplicates.md) |
| Order, equality and uniqueness against a model with Python's decimals: exponents of ±31,000, negative zero, escapes, NUL, surrogate pairs, binary keys, `*`, cursors in both directions | 1,200 writes and 1,200 queries through three nodes and a router agreed |
| `recover`, `recover --in-place` and an incremental restore, with suspended writes, expiry and an index just created | Equal. It is now `TestIndexesEqualTheirTablesAfterRecoveriesAndRestores` |
| Transactions of 80,000 and 96,000 entries, around the limit of 3 MiB; expiry of 100 rows of 16,000 entries each | Committed, `invalid_result`, and equal afterwards. **A write to another table waited up to 0.5 s** during those transactions and 0.2 s during the expiry, against 27 ms without them. No election followed |
| A user without the right: queries, `IF`, `FIELDS`, and listing, creating and dropping indexes | `NOPERM` or an empty list, the same for absent tables and indexes |
| `NOW` while the leader's wall clock is an hour ahead, and an hour behind | All 399 conditions held for times 3 s before and 20 s after the true time |
| The real 0.4.0, with one node upgraded, all nodes, then routers, then finalized | `ERR` with the cause until the finalization. `FIELDS` works before it |

The user who floods the jobs still gets `UNKNOWN` with `no_leader` for its own patches, after 2 s, and not a prompt `overload`.

The changed tests were not weakened. The shadow's ID is still compared in every read, and HTTP's two fields that the table of fields skips have a test of their own. An object as `value` is no longer an error, by design.

## The cost of a query

On one node with 600,000 rows of 0.9 KB, the medians were 0.24 and 0.41 ms for a `GET`, 1.8 and 2.0 ms for a query of 20 rows, and 1.5 and 2.0 ms for a range of 20. That is 5 to 7.5 times, against a goal of 3.
The node's profile was the socket's write 18%, decompression 12%, the index's range 10% and the rows 8%; most of the rest was scheduling. Removing both reads altogether would not reach the goal, so nothing was changed.

## Not tried

The resubmission of lost patches, and reservations under stream resets, were only read. So were a `recover` that merges a fence of an indexed table, and one whose control states lack an index that the log has:
by the code, its entries then become a table `recovered-N`, and the index must be created again.
