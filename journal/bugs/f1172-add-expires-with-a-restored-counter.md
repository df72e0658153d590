# F1172: a resubmitted `ADD` expired with a counter that it had not found

**Found by** a model-written test on real processes.

**How it showed.** One loss had an `ADD` to a counter with a `TTL`. The counter expired, and a second loss had an `ADD` that created it again. The operator resubmitted both within a second. Both were `resubmitted`, and the counter then vanished. With a pause of 2 s between the runs it was right.

**Cause.** The first resubmission [restores the counter](f905-resubmission-after-an-expiry.md) for 1 s. A write that had found no row was recognized only once that row had expired again.

| Option | Verdict |
|---|---|
| Wait for the expiry | Rejected: other restored rows would expire meanwhile, and their later writes be skipped |
| Delete every resubmitted row with a `TTL` that the write had not found | Rejected: a skipped write also explains an `ADD` to 0, and a live row would be lost |
| **Delete it in the same transaction if it has at most 1 s left** | Chosen. That is the result which the run would have a second later |

**Cost.** None. A transaction that only checks such a key for absence is still `skipped` during that second.

**Test.** `TestAddThatFoundNoCounterIgnoresARestoredOne`. The simulator's oracle accepts an absent row if its original had expired before the lost write.
