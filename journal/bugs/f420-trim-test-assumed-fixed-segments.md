# F420: a test of the log's retention assumed segments of a fixed size

**Found by** the race detector's run of `TestSegmentsOfEarlierRunsAreTrimmedOnceNewFramesFillTheRetention`, which then failed 54 of 100 repeats, and 19 of 100 without the detector.

**Cause.** It is an error of the test. It bounded the log by the retention plus two nominal segments. But while no spare is ready, `Append` lets the tail grow to twice that size by design.
In all 32 excesses of 200 runs, the oldest segment had grown, to between 92 and 132 KiB instead of 64.

**Fix.** The test requires that the log is smaller than the retention without its oldest segment and the tail's unused bytes. With nominal segments, that implies the old bound.
It passed 3,000 repeats and 200 under the race detector, and fails if `Trim` ignores the used bytes.

A second model-written review found that the new bound implies the old one for nominal segments, and that [F378's](f378-deleted-orphan-log-counted-as-intact.md) last change only narrows its excuse.
