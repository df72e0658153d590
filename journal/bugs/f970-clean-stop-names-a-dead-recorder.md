# F970: a clean stop named a dead node as its recorder

**Found by** a model-written review, in the simulator, while it looked for the cause of a flaky test ([F990](f990-flaky-tests.md)).

**How it showed.** On three nodes, the controller is killed, and a replica is stopped cleanly a few milliseconds later. The restarted replica waits for the dead node, so there is no majority.

**Cause.** The last stamp named the peer that was heard last. A replica regularly hears only the leader and the controller, every 50 and 100 ms, so that was often the node that had just failed.

| Option | Result |
|---|---|
| Prefer the leader | The review measured 0 failures in 80 runs, but the leader may be the dead node |
| Name no peer | Unsafe: two starts from one stamp could then use different peers, and neither would know of the other |
| **Ping every voter at the end of the shutdown, and name the first that answers** | Chosen (`FindRecorder`). The message exists in 0.5.0 |

**Cost.** A clean stop takes one round trip longer, or 250 ms if no voter answers.

**Test.** `TestCleanStopJustAfterAFailureNamesARunningRecorder` in `internal/control`, for each pair of failed and stopped node. It fails without the ping.
