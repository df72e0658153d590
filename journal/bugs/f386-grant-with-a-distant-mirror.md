# F386: a table grant saved no time if the mirror was distant

**Found by** a model-written check of [F308](f308-grant-without-a-gain.md) on real processes. It was never released.

**How it showed.** Three nodes were 30 ms apart, with `trust_clocks`. Through the leader's own gateway, `async` took 34 ms and `majority` 33 ms. But `async` kept a table grant open, so a failover would have fenced the table.

**Cause.** A receipt of a gateway on the leader's machine waits for a [mirror](f297-incomplete-list.md). With one node in each group, that is as far away as the majority. The gain of a grant omitted that wait.

**Fix.** The leader also subtracts the round trip to the nearest possible mirror, unless some write above the safe index came from a gateway that needs none.
Timing the mirror itself was not built, because it gets writes only while a grant is open. The estimate is the log connection's round trip without its queue, so a slow log still gets its grant.
It does not follow a link that becomes slower later. The leader then takes a grant that may save nothing, as before.

**Test.** `TestWeakScopeTakesNoGrantIfTheMirrorIsDistant` in the simulator.
