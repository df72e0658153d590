# F1201: a resubmitted `ADD` to a stored 0 could create a counter without its `TTL`

**Found by** a model-written review of the fix of [F1172](f1172-add-expires-with-a-restored-counter.md), and shown on real processes.

**How it showed.** A counter of 0 had a `TTL`. One loss had an `ADD` of 1, and a second loss an `ADD` of 10, both before the expiry. The operator resubmitted both after it.
The original order gives 11, which expires. The actual row was 10, and had no `TTL`. One loss was enough if an earlier `ADD` of it was skipped. Release 0.5.0 skips such writes.

**Cause.** A lost write recorded its sums, but not whether its `ADD` had found a row. The plan took an `ADD` that had started from 0 for one that had followed the expiry, unless the expired row was 0 too.
The reverse guess could be wrong as well: an `ADD` that had created the counter expired with a restored 0.

| Option | Verdict |
|---|---|
| Compare the lost write's position with that of the expiry | Not built. Every later mark of the key would have to carry the position, and one of two data nodes can lose the expiry too |
| Skip the write if the earlier loss's `ADD` had also started from 0 | Not built. It misses an earlier write that was skipped or is not listed, and skips an `ADD` that has created the counter |
| Record it only in the leader's memory | Rejected. A gateway can retain a write from the receipt of a resend, which the store answers |
| **Record whether the `ADD` has found a row, wherever its sum is** | Chosen. It is exact |

**Fix.** `api.ZeroBases` goes with the sums through the log entry, the request record, the receipt and the lost write. Clients do not see it.

**Cost.** Two bytes in each of those for an `ADD` that starts from 0, and one for each other write with an `ADD` in its frame. Those structures grow by 16 bytes in memory. The effect on speed was not measured.

**What remains.** It needs cluster version 6, so a write from before `upgrade finalize` is still judged by its sums.

**Tests.** `TestAddFromZeroKeepsARestoredCounterOnlyIfItHasFoundOne` in `internal/node/lostwrites`, and `TestLostAddToAStoredZeroExpiresWithItsCounter` and `TestEveryReceiptHasTheZeroBasesFromClusterVersion6On` in `internal/verify/sim`.
On real processes the counter now expires, whether the second run follows at once or after 3 s.
