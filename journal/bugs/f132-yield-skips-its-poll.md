# F132: background work kept its time slice while a request was unread

**Found by** `TestInputIsReadAfterFewStepsOfBackgroundWork`, which failed once on a loaded machine: 1,684 steps against 1,500.

**Cause.** `background.Yield` forces a poll of the network by waiting for a timer descriptor that expires after 20 µs. If the thread lost its core for that long
between setting the timer and reading it, the read succeeded at once. Nothing was polled, and the next slice began. A probe counted up to 7 slices in one round trip.

**Fix.** `alarm.Sleep` sets the timer inside the read, and parks before it reads the descriptor, so only a poll wakes it. A longer delay was not tried: it would only make the race rarer.

| Steps in 150 runs, at a load average of about 100 on 32 cores | Median | Highest |
|---|---|---|
| Before | 562 | 1,187 |
| After | 542 | 658 |

**Cost.** None measured. A slice still grows with the pause before it, also if other processes caused that pause.

**Test.** `TestSleepYieldsAlthoughItsDelayHasPassed`. The test that failed is unchanged.

## Two tests that failed at the same time were wrong

- `TestSwitchoversToTheActiveNodeCauseNoError` read with `STALE 60000` a row that was milliseconds old, in a cluster that was 2 s old (1 of 40 runs, before any switchover).
  `all` waits until each node has stored a write, not applied it, so the reply was within its bound. The row is now written `ON visible`.
- `TestLargestCommandsLeaveARoutersConnectionsOpen` got `UNKNOWN` instead of `NOPERM`. If a new login's link to the leader takes over 250 ms, the router sends through a replica, and later moves.
  A write that is in flight then is resent, and a denial of the resend says nothing of the first attempt. A delay of 600 ms in that dial gave this reply in 2 of 2 runs; 60 plain runs did not.
  The test now sends the write once more after `UNKNOWN`.
