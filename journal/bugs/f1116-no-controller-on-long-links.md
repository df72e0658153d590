# F1116: no controller was elected on the links that a longer lease allows

**Found by** a model-written test: `dev --group-rtt 600ms` with `lease=1s` did not start, although the limit for that lease is 750 ms. The simulator showed the same.

**Cause.** The lease scaled only the write leader's timers. Three of the control group's were fixed, and each had to be corrected before the test passed:

| Timer | Was | Effect at 600 ms |
|---|---|---|
| A controller's check for a majority | 500 ms | It stepped down before its first answer |
| A voter's wait for the result | 300 ms | It began another election before the winner's first heartbeat |
| The jitter of that wait | 150 ms | All nodes campaigned within one round trip, so every vote split |

**Fix.** The first is a little more than the lease. The other two grow by what the lease exceeds the default, so nothing changes at 350 ms.

**Cost.** With a longer lease, a split vote is repeated later.

**Test.** `TestControllerStaysAtTheLongestRoundTripOfItsLease` in `internal/control`.
