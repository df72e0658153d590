# F52: a merge never ended on a slow link

**Found by** a model-written test of the core, on real processes.

**How it showed.** On a link of 3 MB/s, the leader fetched 132 MB of an orphan log of 7 MB in 45 s, and merged nothing.

**Cause.** The leader repeated a fetch of 4 MiB every 500 ms. The duplicates queued before the holder's reports, so the holder looked silent, and the job began again at the fork.

**Fix** (`internal/engine/merge/fetch.go`). Reports and frames share a connection, so a fetch is repeated only once a report has arrived 500 ms later with no frames before it. No rate is estimated.
Frames count as a sign of life, a reply of any holder is used, and a silent holder no longer ends the job. A holder also answers the repeats of a slow read only once.
A smaller fetch would only have moved the limit, and an exponential backoff still sends several duplicates of the first reply.

**Cost.** No format changes. With two holders on slow links, a part can still be fetched from both.

**Test.** `TestMergeCompletesOnASlowLink` (`internal/verify/sim/cases_holder_test.go`) allows 2.5 transfers of the log at 1 MB/s; the two passes need 2.
