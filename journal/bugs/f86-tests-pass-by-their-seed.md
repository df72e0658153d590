# F86: directed tests passed only by their seed

**Found by** a model-written review of the tests.

**How it showed.** With other seeds than 1, three tests of the simulator failed. Each now runs on seeds 1 to 3, and on those that had failed; `-scenario-seeds N` runs more. Their limits and loads are unchanged.

| Test | Cause | Fix | Failures before and after |
|---|---|---|---|
| `TestRepairOutlastsSixRelaysThatFailAtOnce` | While all replicas waited for a repair, their lags approached that of a dead one, which was then chosen as a relay | A relay must have followed the median's last confirmation | 4 of 60; 0 of 60 |
| `TestBacklogDrainsWithFailedRelays/rotate/c1,c2,c3` | A replica that waited for a repair was split from its cohort. It then needed a second copy of the stream, for which the leader's link had no room | A member stays until it trails by half of a window. And a cohort gets no chunk while most of it waits for repairs with that much in flight | 10 of 60; 0 of 300 |
| `TestMovesBetweenWorkingNodesCauseNoError` | The test's loop could end in the middle of a move | It finishes the move | 6 of 30; 0 of 60 |

For the second, the first rule alone left 7 of 300, and 5 of 300 with repairs that omit failed relays. Without either rule, spreading the repairs over several forwarders left 6 of 60, and a simulated link that coalesces short messages 5 of 60, so the model was not the cause.

**Cost.** A replica behind a slow link is sent up to half of a window more before it leaves its cohort. While most of a zone asks for repairs, its window is half as large. Throughput was not measured.
