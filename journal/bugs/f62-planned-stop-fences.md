# F62: a planned stop of the leader's group fenced a table

**Found by** a model-written test of the documented exceptions.

**How it showed.** One client wrote under `any_two`. After SIGTERM of the leader's whole group, that table refused reads and `strict` writes until the group returned, although nothing had crashed and every write was on a majority.

**Cause.** The leader drained its log, but resigned with its table grant open. The two stopped replicas could have met that grant by themselves, so the failover had to fence.

| Option | Result |
|---|---|
| Close the grants with a command, and then resign | Not built: one more round of the control group in every handover, while no write is sequenced |
| **The resignation says that the whole log is safe, and closes the epoch's table grants** | Chosen. It is the condition under which a running leader closes them, in the command that it sends anyway |

With two data nodes the log must be on both. If the drain times out, the grants stay open and the fence is needed.

**Cost.** One field of `BeginEpoch`, sent from cluster version 4 on.

**Test.** `TestPlannedStopOfAGroupFencesOnlyWritesThatAreNotSafe`.
