# F308: a table grant fenced a table although it saved no time

**Found by** a model-written test with groups that are 30 ms apart.

**How it showed.** Five `async` writes a second ran beside 200 bookings a second on one table. Their median was 40 ms, against 42 ms under `majority`. When the leader was killed, the table was fenced until it returned, and 831 bookings failed.

**Cause.** The leader took a table grant if the safe index followed a weak step by more than `grant_threshold`. But a write under a grant first waits until a majority has confirmed the epoch ([F19](f19-deposed-leader.md)), which takes the same round trip.

**Fix.** The leader subtracts the duration of that confirmation from the gain. It subtracts nothing with `trust_clocks`. A confirmation needs no disk and does not use the log's connection, so a weak scope still gets its grant when a majority's disks or logs are slow.

| Measure of the confirmation | Result |
|---|---|
| The last sample | Not built. One late commit keeps a grant open for 2 s, so jitter that both round trips share would open it |
| **The slowest sample of the last 0.5 to 1 s** | Chosen. Every heartbeat is a sample, so it needs no message |

On real processes the three scopes then had medians of 34.6 to 36.9 ms, and no booking failed after the kill.

**Cost.** After a stall of the confirmations, a weak write may wait for a majority for that much longer, for about a second. A table with `grant_threshold` 0 still has a grant whenever a weak write waits, because that is the purpose of the value.

**Tests.** `TestWeakScopeBetweenDistantGroupsFencesNothing`, `TestWeakScopeGetsAGrantWithTrustedClocks` and `TestWeakScopeGetsAGrantWhileADistantMajorityIsSlow` in the simulator.

`TestWeakRulesDoNotWaitForOtherGroups` expected receipts from the leader's group alone, 30 ms from the others, without `trust_clocks`. Those are the grants that saved nothing, so it failed with this fix.
It now sets `trust_clocks`, with the same assertions.
A model-written review agreed with that change: the default's behavior is covered by the first and third simulator tests above, though no longer on real processes by this test.
