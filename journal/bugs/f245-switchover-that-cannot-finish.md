# F245: a switchover that could not finish refused writes for 10 s

**Found by** a model-written test of slow links, on real processes. The undo for [F192](f192-link-probe-needless-handover.md) caused it. No release has it.

**How it showed.** Every replica's own link was slower than the writes. A `switchover` was accepted, every write was refused for 10 s, and the command ended with `UNKNOWN`, although the leader had cancelled it.

**Cause.** The admission credits the successor with the delivery rate of all replicas, which holds only if the leader's link is the limit. Nothing checked that assumption before the deadline, and nothing reported the cancellation.

| Option | Result in the simulator |
|---|---|
| Refuse by the successor's own rate, as before the undo | It estimated 6.9 to 12 s for backlogs that took under 4 s, so 2 of 10 seeds would be refused |
| Refuse by the rate of the fastest replica | `TestSwitchoverLeavesASaturatedLeader` failed on 2 of 10 seeds |
| **Measure the backlog once writes are refused** | Chosen. It then shrank at a constant rate, in most runs from the first half second on |

**Fix.** From 1 s on, the leader cancels the handover if the rate so far would need over 10 s. Its status names that successor, and the command ends with `REFUSED`.
On real processes, writes were refused for 0.9 s, and the command ended after 1.3 s.

**Cost.** Such a switchover still refuses writes for about 1 s: the earlier rates do not show which link is the limit. One whose rate would have risen later is cancelled too.

**Tests.** `TestSwitchoverIsCancelledOnceTheBacklogShrinksTooSlowly` in the simulator, and `TestCancelledSwitchoverIsRefused`.
