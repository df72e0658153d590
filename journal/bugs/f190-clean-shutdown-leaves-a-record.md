# F190: a clean shutdown left a false loss record

**Found by** a model-written test of the fix for [F11](f11-silent-rollback.md), on real processes.

**How it showed.** Every node got SIGTERM at the same moment under weak writes, and started again. Nothing was missing, but 10 minutes later `LOSSES` had a `possible` record.

**Cause.** The leader could not hand over, so its table grants were fenced. The merge suspected every restarted node, and the other nodes' gateways never reported. The oracle accepted any record that named no surviving write.

The test had sent each node a second SIGTERM, which ends a process at once, so its stops were crashes. That still leaves the record: it is the cost of the fix for F11. With one signal, three such shutdowns left none
even without the change below. But the simulator showed the same false record after true clean stops, if the old leader misses the next failover.

**Fix.** A node's report to the merge says whether it has started from a clean stop. If only such nodes are suspected, a silent gateway ends the loss check without a record. One that reports a missing write still causes a record.
The oracle now requires a crash, a disk fault, `declare-lost` or an expired fence for every record. Its excuse for a write below its floor now needs a record that names that write.

**What remains.** An image of a cleanly stopped node that no stamp refutes, beside a gateway that has ended, leaves no record: the disks equal those after a shutdown. So did a rollback that the node followed with a clean stop before the fence lifted ([F216](f216-clean-restart-hides-a-rollback.md)). It needs cluster version 4.

**Test.** `TestSimultaneousCleanStopsLeaveNoLossRecord`. With the timeout cut to 3 s, three simultaneous shutdowns each of three and of nine data nodes left no record on real processes.
