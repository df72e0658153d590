# F697: `hot-keys` divided by the machine's uptime

**Fixed** before 0.5.0. Found on a new cluster, which reported a window of 3,608 s.

The window started at the last collection at which the node did not lead. A node that led within 250 ms of its start had none, so the start was 0 on the monotonic clock.
For the first 10 s every rate was then near zero. The first collection now only starts the window.

**Test.** `TestWindowOfANodeThatLeadsFromItsStartExcludesTheTimeBefore`.
