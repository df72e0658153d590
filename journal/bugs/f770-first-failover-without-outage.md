# F770: a failover in a new cluster's first 0.1 s recorded no outage

**Found by** a model-written review of the tests. The bug was never released.

**Cause.** A new leader's [outage](../outage-intervals.md) starts at the time of the last frame. A cluster's first frames have none, because the leader has no clock readings yet.

**Fix.** Without such a time, the outage of any epoch but the first starts when the node first knew a leader. That is at most 0.1 s early, or late by the node's downtime if it has restarted since.
Starting it at the election would have omitted the lease, which is most of a failover.

**Test.** `TestFailoverOfANewClusterRecordsAnOutage`. `TestPausedLeaderAddsNoOutageWhenItResumes` no longer needs a write before its fault.
