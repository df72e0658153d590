# F382: small requests hid a path that loses large packets

**Found by** a model-written check of the [stalled leader](../stalled-leader.md), with three nodes in network namespaces and an MTU of 1,000 on the leader's bridge port. It was never released.

**How it showed.** Writes of 3 kB through a replica failed for the whole 15 s of the fault, and the leader stayed. The same case passed in the simulator.

**Cause.** The leader sends the idle gateways a large probe, to learn whose fault it is. But every request counted as a success, and postponed the next probe by 2 s. The gateway of a real node without clients sent a small request each second, so it never got a probe.
The first guess was that segmentation offload let the probe pass the bridge. The sockets' byte counts showed that none had been sent.

**Fix.** Only a batch that is as large as a probe postpones the next one. A small request still counts as an answer, since a probe may wait behind it. On a faulty path the probe blocks the connection, so those requests then stop too.

**Result.** Writes continue after 2.6 s if large packets are lost inbound or both ways, and after 3.3 s if outbound.

**Test.** `TestSmallRequestsDoNotHideTheLossOfLargePackets` in the simulator.
