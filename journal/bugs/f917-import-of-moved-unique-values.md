# F917: a migration round that moved unique values could not finish

**Found by** a model-written test that followed the migration guide as a new user.

**How it showed.** Two rows exchanged a value of a unique index in PostgreSQL. The round's import stopped with `CONFLICT reason=duplicate`, as did every resumption, although its final state was valid.
The round had also emptied the table of changed keys, so the next round overwrote the only record of the remaining changes.

**Cause.** A round's lines are final states in any order, but the import applied them in the file's order, and the index checks each operation in turn.

| Option | Result |
|---|---|
| Check uniqueness at the end of a transaction | It changes what transactions mean, and the two rows can be a million lines apart |
| Repeat the failed rows until none succeeds | A chain in random order takes quadratic time, and a cycle never ends |
| Delete all failed rows, and write them again | A true duplicate would then leave rows deleted |
| **Defer the failed rows, and order them by who holds each value** | Chosen |

A row that meets a duplicate waits until the end of the input, unless a later line replaces it. The import then reads those rows, derives their old and new entries with the product's own index code, and writes each after the rows that hold its values.
A cycle begins with the deletion of one of its rows, in the transaction that also writes it again. The guide's SQL now keeps a round's keys until its import has succeeded, and joins on the key's own type, which lets PostgreSQL use its index.

**Cost.** A true duplicate is reported at the end of the input instead of at once, and the import resumes at the first deferred line. A cycle beyond one transaction, of about 1,000 rows, lacks one row until it is complete.

**Tests.** `TestAnyValidFinalStateOfUniqueValuesIsImported` (200 seeds), `TestRotationBeyondOneTransactionIsImported` and `TestTrueDuplicateDeletesNoRowAndResumesAtItsLine` in `internal/cli/jsonl`.
