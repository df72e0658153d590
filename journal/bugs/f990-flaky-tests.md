# F990: three tests failed now and then

**Found by** two of four full runs of `.ci/run` on release 0.5.0. A model-written review named the probable causes. The logs of those runs were not kept, so no cause is proved for them.

| Test | Cause | Fix |
|---|---|---|
| `TestNodesRestartCleanlyWhileOneOfThreeIsDown` | The product: [F970](f970-clean-stop-names-a-dead-recorder.md) | There |
| `TestDiskCheckNamesTheAbsentNodeAndAcceptsItsLoss` | The product. After 250 ms of silence from its other peer, a waiting node withdrew its report, and began the delay of 1 s again. `status` then lost its explanation, and `declare-lost` did nothing | A reported node stays awaited until it answers or is no longer needed. `TestPauseOfAPeerWithdrawsNoWaitReport` fails without that |
| `TestOneDiskFaultAbandonsNoAcknowledgedWrite` | The test. Its image had a lease of 3 s for slow machines, but its many parallel clusters, all in one process, ran with 350 ms | The cases use the image's lease. No assertion has changed |

## Found beside a load

| Test | Cause | Fix |
|---|---|---|
| `TestReadReplicasCountNowhereAndChangeRolesWithTheirStores`, in each of three series of at most 12 runs | The test. It demotes the node that serves the command, which may restart before it has replied. The test then repeated a demotion that had taken effect, until its timeout | After `UNKNOWN` it accepts the error of that repetition, and still requires the new role |
