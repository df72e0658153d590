# F199: a mass expiry of large rows took most of a slow link

**Found by** a model-written test of the fix of [F146](f146-expiry-credit-fills-link.md). 0.3.0 has it as [F57](f57-internal-writes-on-slow-links.md).

**How it showed.** On links of 2 MB/s, beside 0.6 MB/s of writes, the expiry of rows of 200 KB made about 4% of those writes fail, and that of rows of 400 KB 12%.

**Cause.** The smallest batch measured the path, but it holds at least one row. That row's transfer counted as the path, and earned no pause.

**Fix.** The sizes and durations of the delayed and the smallest batch give the link's rate, and the base excludes the smallest one's own transfer. If both were one large row, a batch of two follows.

**Rows of 400 KB.** Two such rows take that link 800 ms. Every fourth batch held two, and the pause was at most 500 ms ([F163](f163-expiry-pauses-after-outage.md)).
Now about every 64th does, and a pause may be twice the previous one, since an outage delays only one batch. Of 2,100 writes, 7 and 9 failed in two runs, against 61 in both runs before.

**Cost.** If the path becomes longer while large rows expire, that is noticed up to 64 batches later.

**Still open.** The rare batch of two rows still refuses some writes. So does a single row that takes the link 500 ms or more, since the replicas then lag by that much.
A delete carries its row's value for the change feed, so it cannot be smaller than the row.

**Tests.** `batchsizer_test.go` in `internal/flow/pacing`. The expected failures are `TestKnownBugF199ExpiryOfVeryLargeRowsRefusesWrites` and `TestKnownBugF199ExpiryOfOneVeryLargeRowRefusesWrites` in the simulator.
There, with two replicas, a single row refused none of 160 writes if each copy took the leader's link 500 ms, 11 at 750 ms, and 22 at 1 s.
