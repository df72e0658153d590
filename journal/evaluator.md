# A pure evaluator, and one table of operations

**Problem.** A review asked where a newcomer would add an operation. `OpAdd` was named in 15 files outside the tests, and `OpCheck` stood for "writes nothing" in as many places.
Three of them were traps: `ReadsTombstone` compared conditions with `>=`, the RESP parser took `OpCheck` for the last kind, and the gateway had its own copy of `ReadsKey`.

The evaluation was also a method of `txn.Sequencer`, and expiry built its entry by hand. A JSON patch of 1 KiB takes 9 to 10 µs, and the sequencer has about 3 µs for a write, so that work must run on another goroutine.
Secondary indexes need every change of a row, expiries included, to pass through one package.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where an operation's properties are | An interface with one type for each operation; a table | The table, in `api`. An interface value would allocate in every decoder, and `api` cannot import the code that evaluates |
| An unknown kind from a decoder | A bounds check in each accessor; a row for every byte | 256 rows. Decoders read the table before `Validate` runs, and the compiler drops the check |
| When the overlay is read | For all keys before the evaluation; through a callback, at each key's first use | The callback. Reading first is simpler, but a conflict would then depend on, and wait for, writes to keys that it never read |
| How an operation sees an earlier one of its transaction | Overwrite the key's row, as before; read the entry's write | The entry's write. The inputs stay unchanged, so an early evaluation can be repeated |
| Expiry | A hidden operation kind; a second entry point | `EvaluateExpiry`. A kind would be a value that the wire format and `Validate` must exclude |
| The simulator's oracle | Use the table and the evaluator; keep its own | Its own, so that it still notices a wrong row of the table |

The rejected options were judged by reading, and not built.

`prefetchedRequest` had ten booleans. Six were one progression, and are now `requestState`. `isStatic` belongs to the evaluator, and `isExpiry` to the batch.
Two remain, because they are independent of the progression: `isFirstInSession` and `needsRecord`.

One state had a trap that separate booleans had not. A worker can finish its reads after the batch was abandoned, and must not move the request back to `stateReady`. `finishReading` checks that.

## Checks

- The traces of 400 simulator seeds from four ranges have the same SHA-256 as those of the parent commit.
- `BenchmarkLeaderLoop` at 90,000 writes/s, alternated on a busy shared machine: 8 allocations a write before and after. The loop took 2.9, 3.0 and 2.5 µs before, and 3.1, 3.0 and 2.8 µs after. The runs of one build differ by more than the builds do.
- `mutate` still catches the two safeguards of expiry that moved. It caught nothing for `hint_table_is_not_fenced`, whose text had changed. The simulator test that used to catch it also passes without that safeguard
  at the parent commit, so the gap was older. `TestHintForAFencedTableIsIgnored` now catches it.
- No test of the package noticed the removal of the check in `finishReading`. `TestReadThatFinishesAfterAbandonLogsNothing` does.
