# F960: a leader without memory refuses all writes and stays

It caused refusals, and no loss or wrong answer. [F59](f59-saturated-leader.md) and [F870](f870-starved-leader-stays.md) are of the same kind.

**Found by** a model-written review of 0.5.0, in the simulator. A model-written test then showed it on real processes.

**How it showed.**

- A leader at memory level 2 refused every write for the 30 to 45 s observed, while both replicas were at level 0.
- A stalled leader named a successor at level 2. That node was elected and refused every write, also after the stall had ended.
- At 90,000 writes/s on separate machines, other slow leaders did hand over, but late: after 8 s and 418,000 refusals with a disk of 30 MiB/s, after 6 s and 111,000 with a link of 350 Mbit/s, and after 3 s and 43,000 beside twelve busy processes. Each is one run.

The real processes' memory was exhausted with idle HTTP connections, which have been [bounded since](f948-idle-http-connections-exhaust-memory.md). The later runs made unused address ranges of the process resident instead.

**Cause.** `resignIfDue` handed over for a full disk, but not for memory. `handOverIfStalled` did not exclude exhausted candidates, and `publishReport` waives a node's unfitness whenever it is the named successor, as a switchover needs.
More generally, about ten signals started a handover, and none was the share of the writes that fail.

**Fix.** [A leader is judged by the writes that it fails](../failing-leader.md), which has the options and the measurements.
One that has lacked memory or disk space for 1 s hands over to a node that has both, and names it if the election might choose another. A replica that would refuse writes does not pass the successor check, and gets no other automatic handover.

At 90,000 writes/s, a leader at level 2 is replaced after 1.0 s and 87,024 refusals. Before, it refused all 1,043,103 writes of the 12 s observed.

**Cost.** If the successor's memory runs out too before it has served for 5 s, it stays for 2 minutes, so that equal nodes do not take turns.

**Tests.** `cases_failing_leader_test.go` in the simulator, above all `TestFailingLeaderIsReplaced` and `TestStalledLeaderNamesNoSuccessorWithoutMemory`.
About a sixth of the random seeds now change memory levels, and a quarter of those end by exhausting the leader's and requiring a commit.
