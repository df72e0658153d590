# F316: thirty nodes were beyond the simulator, and control traffic was quadratic

**Found by** a model-written stress test of 0.4.0: an idle leader sent 29 kB/s of control traffic with 9 data nodes, 226 with 30 and 787 with 63. One simulator seed with 30 nodes never ended.

**Cause.** Each lease heartbeat carried every member's disk stamp, and from cluster version 5 on every clock offset. The oracle enumerated the subsets of the data nodes.

**Fix.** A heartbeat has the recipient's offset and about ten stamps, in turn. Sending only changed stamps would have saved half, because every stamp changes every 100 ms.
The controller's Raft messages still carry all stamps, which the crash vectors need. The oracle enumerates the counts for each group: some 2,400 for three groups of ten.

**Test.** `TestHeartbeatSizeDoesNotGrowWithTheMembers`, and every thirteenth seed from 200,000,000 on.
