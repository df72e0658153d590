# A model-written review of the successor check, of changed tests and of F413

It read the code and ran directed simulator cases, without real processes. It found [F416](bugs/f416-start-reads-sealed-segments.md) and [F417](bugs/f417-stale-successor-answers.md).

## The successor check

The longest time without a successful write, with three nodes in three groups and seed 1:

| Round trip | Log blocked | The same without the check | Requests blocked | Saturated link |
|---|---|---|---|---|
| 180 ms | 4.75 s | 4.35 s | 3.7 s | 2.3 s |
| 220 ms | 5.1 s | 4.55 s | 4.15 s | 2.85 s |
| 250 ms | 5.75 s | 5.15 s | 4.45 s | 3.1 s |

Each case had one election. At 250 ms with a blocked log, the successor led after 4.99 s. At 300 ms and the default lease, elections repeated even after the fault had ended.

- **A candidate fails during the check.** Of five nodes, another one takes over in time. Of three, a failure within about 0.3 s before the election is not seen. The leader resigns, and no node can start an epoch while the log stays blocked, so reads fail too. A failure just after the election has the same result.
- **Mixed versions,** by reading: only a leader at cluster version 5 asks, and only a query starts probes.
- **Not tested: TCP's slow start.** A probe with a rate must be answered within 1 s, on a connection that may be idle or not yet open. The simulator has no congestion window. On long round trips, a large probe may therefore fail on links that could carry the log, and the saturated leader would stay.

## The changed tests

| Change | Result |
|---|---|
| The oracle's `listRetainers`, as [F409](bugs/f409-oracle-mirror-of-an-await.md) left it | It excuses only mirrors that got no operations. When abridged records lose their operations, the oracle fails the run |
| `TestRepliesOnEqualLinksCauseNoHandover` | It fails without the exception for replies |
| `TestElectionsBackOffWhileEveryLeaderStalls` | Without the backoff it has 18 elections instead of 4, and fails. Its former fault is in `TestLeaderStaysWhileEveryNodeHasItsFault` |
| One queue for each connection of a limited link | Only rebuilds and large mirror messages have further connections, and no other test builds its own messages. The tests of catch-up, rebuilds and source changes also pass with one queue for each channel, on seed 1 |
