# F960: a leader without memory refuses all writes and stays

**Open.** It causes refusals, and no loss or wrong answer. [F59](f59-saturated-leader.md) and [F870](f870-starved-leader-stays.md) are of the same kind.

**Found by** a model-written review of 0.5.0, in the simulator. A model-written test then showed it on real processes.

**How it shows.**

- A leader at memory level 2 refused every write for the 30 to 45 s observed, while both replicas were at level 0.
- A stalled leader named a successor at level 2. That node was elected and refused every write, also after the stall had ended.
- At 90,000 writes/s on separate machines, other slow leaders did hand over, but late: after 8 s and 418,000 refusals with a disk of 30 MiB/s, after 6 s and 111,000 with a link of 350 Mbit/s, and after 3 s and 43,000 beside twelve busy processes. Each is one run.

The real processes' memory was exhausted with idle HTTP connections, which no longer works. Any other cause of level 2 remains, such as request IDs.

**Cause.** `resignIfDue` hands over for a full disk, but not for memory. `handOverIfStalled` does not exclude exhausted candidates, and `publishReport` waives a node's unfitness whenever it is the named successor, as a switchover needs.
More generally, about ten signals start a handover, and none is the share of the writes that fail.

**Tried.** Both are experiments in the simulator, and neither is in the code.

| Change | Result |
|---|---|
| Hand over while the leader refuses for its own memory | 999 of 1,000 writes succeeded, against 0 of 12,000; three seeds, with the level set by the test. It lacks a check that a fit successor exists, and one that nodes whose memory rises while they lead do not take turns |
| Exclude exhausted nodes from a stalled leader's candidates | Another node is elected. Only the expected failure was run |

**Tests.** `TestKnownBugF960LeaderWithoutMemoryStays` and `TestKnownBugF960StalledLeaderNamesASuccessorWithoutMemory` in the simulator. Each ends with a switchover, after which a write commits. The late handovers have no test.
