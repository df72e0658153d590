# F57: expiry and reports of lost writes repeated for ever on slow links

**Found by** a model-written test of slow links.

**How it showed.** On links of 1 MB/s, the expiry of 10 MB of rows, or a gateway's report of 1 MB, made nearly every write fail until the links were faster.

**Cause.** Both wrote batches of a fixed size, 2 MiB and 512 KiB, under a fixed abort timeout, 10 s and 2 s. An aborted batch is replicated all the same, and its repetition queued behind it.

**Fix.** `pacing.BatchSizer` sizes both by the time that the last batch took beyond the shortest seen, toward 100 ms, from 16 KiB. A batch that has taken over half of that is followed by a pause as long. The absolute duration would not do: with a round trip of 200 ms, every batch would be the smallest.
The next scan of the expiry waits until the last one is at the safe index, aborted or not. Both abort timeouts are a minute, because one row can be 1 MiB or 512 KiB whatever the batch size.

The first version fell behind when commits became slower: [F138](f138-expiry-falls-behind.md).

**Cost.** A mass expiry of large rows takes seven scans to reach its former size, and at most half of a link that it can fill. One large row still delays the writes behind it, as a client's would.

**Tests.** `TestMassExpiryOnSlowLinksEndsAndLeavesWritesWorking`, `TestReportOfLostWritesOnSlowLinksEndsAndLeavesWritesWorking`, `TestReportOutlastsARowThatTakesLongerThanTheDefaultTimeout` (simulator), and `TestBatchSizeFollowsTheBandwidthAtAnyRoundTrip`.
