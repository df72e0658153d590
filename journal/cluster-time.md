# Cluster time and expiry

**Problem.** In a model-written check of 0.1.0, a leader whose wall clock was an hour ahead deleted a `TTL 900` row within a second. A
counter with `TTL 1` under eight `ADD` clients lived for over 20 s.

## The time

Every answer to the leader's heartbeats and queries carries a wall time. A TTL starts from the upper of the two middle readings, and is
compared with the lower. With three or more readings that outvotes any one clock, and any minority of the readings.

- Taking the second highest and second lowest reading also tolerates one clock, but lets two skewed ones delay every expiry.
- A deletion uses the readings as received. Carrying them forward would trust the leader's monotonic clock, which may have jumped.
- The first design carried the upper bound forward too. But two nodes without a witness cannot fail over, so a leader can resume after
  an hour with stopped clocks, and start a TTL an hour in the past. Repairing such rows afterwards would change their versions, or be
  forgotten at the next failover. So a batch with a TTL waits until one agreeing member has read its clock after the batch arrived. That is
  the nearest member's round trip, beside the prefetch. Sequential `PUT`s took 2.20, 1.99 and 2.81 ms with a TTL, and 2.55, 1.70 and 2.23 ms
  without (medians; rough, on a loaded machine).
- After an election, two readings that disagree wait 250 ms for a third, or the first rows would outlive their TTL by the difference.
- Frames carry the lower reading as received, because their time never decreases. If the log is more than a second ahead all the same, as one written by
  0.1.0 can be, its time runs at half speed. Standing still would stop the expiry of request IDs. Running at half speed for any lead failed 5
  of 4,000 seeds: each jump of the leader's clock added to the lead.
- In 0.2.0 frames carried the lower bound forward, by a reading's age and again by the bound's, each capped at 250 ms. I took those caps for enough.
  Seed 58500 showed that they add up: after two jumps of the leader's clock within 3 ms, a frame was 645 ms ahead, of which the checker allows 600.
  The half speed had the same fault without a cap: 40 jumps of 80 ms added 1.6 s. It now follows the upper reading. The price is that a frame's time
  moves in steps of one heartbeat, 50 ms, which request retention does not notice. With only this change, the seed passes through the same jumps.

**Two clocks that disagree.** The run in which the first is an hour ahead and the run in which the second is an hour behind have the same
readings. An expiry time that is safe in both is late in one, so rows then outlive their TTL by the difference, and an alert says so.

**One member** has its monotonic clock as the second one. In 0.2.0 that comparison began anew with each epoch, so a restart with the wall clock
2 h ahead deleted a row that had an hour left, and logged nothing. This entry then claimed that no implementation could do better, which was wrong:
the machine's uptime outlasts the process. The options were compared by argument.

| Option | Against |
|---|---|
| The cluster's time continues from the log, and skips each downtime | It falls behind the wall clock for good. Adding a second member makes it jump, and deletes rows early with no clock at fault |
| The log's time, carried forward, is the lower bound | After one ordinary night off, every new row outlives its TTL by that night |
| The same, only for rows written before the start | After every ordinary outage, holds and sessions that should have expired are served again. It needs an offset for each epoch, and `ADD` hides a row's age |
| **Record the wall time of the boot, and compare it at each start** | Chosen. A restart no longer accepts a step of the clock; deleting the file does |

What remains is a reboot, or a system without a boot ID. A wall clock that is 2 h ahead after a reboot gives the same readings and the same disk as
2 h without power. So any implementation either deletes early in the first run, or serves expired rows in the second. The second run has no fault and is
the common one, so the node trusts its wall clock, and logs a warning with the downtime that this implies.
The guarantees also excepted every restart outside Linux, for which that argument does not hold. macOS now uses `kern.bootsessionuuid`. That code compiles, but has not been run.

## The delete

0.1.0 deleted a key only at the version that the scan had seen, under the table's default scope. Four things delayed that:

| Cause | Now |
|---|---|
| Each `ADD` changes the version | The sequencer compares the row's current expiry time |
| The default scope or the minimum rule is unreachable | The delete commits at the safe index. No client waits for it, and a successor would repeat it |
| One delete waits for an unresolved write, and the next scan for all deletes | Scans wait only for deletes that depend on nothing |
| A row is applied after the scan's cursor has passed its time, and waits up to a minute for the next full scan | Apply that lags by a second restarts the scan |

Hiding expired rows from reads was rejected: a replica's answer would depend on its clock, and the change feed would disagree with reads.
