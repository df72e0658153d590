# F604: the sweep of disk faults sometimes never sees its fence lift

**Open, and not diagnosed.** It may be a fault of the product or of the test's image.

`go test -race -short ./internal/node -run TestOneDiskFault` builds one image of a fenced cluster, and starts every case from a copy. Its result seems to depend on that image:

| Commit | Result |
|---|---|
| 396b77fb, before the two-clock lease changed `createFencedImage` | Passed |
| c40e1154 | 4 cases failed |
| ff8ffa6c | Nearly all failed |
| 58e294a8, six clusters at a time | None of the first 76 failed in one run, and 42 of the first 48 in the next. Both were ended early |

Of those 42, 40 timed out in `requireMerge`, which waits for a leader and no fence. The machine was idle at the end of that run, so starvation, my first explanation, is not enough.
The nodes log "waiting for a1,w1: the other nodes cannot prove that a restarted node has kept all that it confirmed", with varying pairs. No check of rows failed. The runs without the race detector passed.

**Next:** keep a failing image, and compare its control state and stamps with a passing one's. The image is stopped as soon as one node reports the fence.
