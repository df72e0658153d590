# F477: a node without the log could be chosen to hold it for a rebuild

**Found by** simulator seeds 400,000,834 and 400,000,973. The root of a group of read replicas copied one checkpoint after another, and the others waited for it without end.

**Cause.** A node accepted a pin at any index above the start of its log, even one that its log did not reach. The root asked the peers that were waiting for its copy, and the source then released its own pin.
So a copy that outlasted the log's retention had no log to continue with. Release 0.4.0 has the same flaw if two lagging replicas come first in the order of slots.

**Fix.** A node refuses a pin beyond the end of its log. The target asks it again later.

**Test.** `TestWaitingPeersDoNotHoldTheLogForTheRoot`. The earlier test of a returning group had a copy that was shorter than the retention.
