# F1201: a resubmitted `ADD` to a stored 0 can create a counter without its `TTL`

**Open.**

**Found by** a model-written review of the fix of [F1172](f1172-add-expires-with-a-restored-counter.md), and shown on real processes.

**How it shows.** A counter of 0 has a `TTL`. One loss has an `ADD` of 1, and a second loss an `ADD` of 10, both before the expiry. The operator resubmits both after it.
The original order gives 11, which expires. The actual row is 10, and has no `TTL`. A counter that starts at 5 expires as it should. Release 0.5.0 skips both writes.

**Cause.** A lost write records its sums, but not whether its `ADD` has found a row. The second `ADD` had started from 0, and the restored counter is 1, so the plan concludes that it had followed the expiry, and deletes that counter first.

| Option | Verdict |
|---|---|
| Compare the lost write's position with that of the expiry | Not built. The restore replaces the tombstone, so every later mark of that key would have to carry the position |
| Record whether the `ADD` has found a row | Not built. It is exact, but changes the leader's reply, the mirror's message and the list's format |
| Skip the write if the earlier loss's `ADD` had also started from 0 | Not built yet. It needs no new format, but must read that loss's records, back to the last one that was not resubmitted |

Resubmitting before the counter expires avoids it, except in its last second.

**Test.** `TestKnownBugF1201AddToAStoredZeroDeletesTheRestoredCounter` in `internal/node/lostwrites`.
