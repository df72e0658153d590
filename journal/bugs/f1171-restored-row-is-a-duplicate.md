# F1171: `--resubmit` skipped a write for a unique value that only its expired row had

**Found by** a model-written test on real processes.

**How it showed.** A lost `PATCH` had moved a hold from seat 1 to seat 11. The hold expired, and another client booked seat 1. The patch was `skipped` as a duplicate. So were a `PUT` and a `DELETE` with an `IF`.

**Cause.** A resubmission [restores the expired row](f905-resubmission-after-an-expiry.md) by a put, and a unique index checks each operation. The simulator's oracle accepted a duplicate of the restored row as the cause of a skip.

| Option | Verdict |
|---|---|
| Restore the row without its indexed fields | Rejected: the lost write may read them, or keep them |
| Evaluate the write on the node, and send its result | Rejected: a second evaluator, without the leader's time for `NOW` |
| **Defer the duplicate of a put with a tombstone's guard to the end of its transaction** | Chosen. Only a resubmission has that guard, so it needs no format. The duplicate counts unless a later operation removes that value from the row |

**Cost.** None outside a resubmission. A leader of 0.5.0 still skips such a write.

**Test.** `TestRestoredRowIsADuplicateOnlyIfItKeepsItsValue`. The oracle now accepts only the duplicate of a row that the lost write itself has written.
