# F1110 to F1115: faults of the fixes for F911, F917, F922, F955 and F980

**Found by** a model-written test of those fixes, on real processes, before their release.

| | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| F1110 | After a restart of the nodes, a router that reconnected 2 s late refused its 200 users for 15 s | One login through another router had replaced the key of all its tokens. The wrong guess was that every router is connected when a key changes | The state keeps four keys for each member, and a router uses an outdated token until it has a new one | `TestTokenEndsWithItsKey` |
| F1111 | An import that moved values in two tables got `ERR` | One transaction had both, and their default scopes differed | Each table has its own order | `TestValuesMoveInTablesWithDifferentScopes` |
| F1112 | A cycle of large rows with a true duplicate left a row deleted | The cycle took several transactions, and the duplicate showed only after the deletion | Before a cycle, each row with a value from outside it is tried in a transaction that cannot commit. Two deferred rows with one value are an error at once. A cycle may have 2 MiB, and an error within one names the row that may be absent | `TestTrueDuplicateDeletesNoRowAndResumesAtItsLine` |
| F1113 | With a round trip of 600 ms, 2% of conditions near their deadline were refused, although the clocks agreed | The tolerance omitted the reading's way to the leader | It is at least the leader's lease, which exceeds the round trip | `TestCorrectClocksRefuseNoConditionOnLongLinks` |
| F1114 | On one of two data nodes, with the other down, each `AFTER` read of a row with a `TTL` took 255 ms | It waited for the dead node's clock | The leader serves it as a default read, which the witness confirms | `TestSoleDataNodeDelaysNoAfterReadWithATTL` |
| F1115 | `certs` omitted the routers' certificate if `router.key` was absent | It read the pair to get the hosts | It reads the certificate alone | `TestConfigCheckFindsWhatServeWouldRefuse` |

The same review found three changed checks too weak. The simulator no longer excuses a wait because of an unconfirmed addition, but requires service. The conversion's test again shows unconverted bytes, and that of `recover` has a case with closed grants.

A rotation of 20,000 unique values took 84 s to import, against 1.3 s for unused values: each row's duplicate costs two transactions of the bisection.
