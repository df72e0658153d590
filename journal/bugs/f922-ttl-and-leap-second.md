# F922: `ttl_ms` followed one stopped clock, and a leap second was no time

**Found by** a model-written check of clients' histories, and a model-written review of the assumptions about libraries.

## `ttl_ms`

**How it showed.** A replica was frozen with its clocks for 3 s, and answered an `AFTER` read before it heard the leader again. `ttl_ms` was 3,969 for a row that was gone 1,052 ms later. A `STALE` read with a bound above the freeze had the same error.

**Cause.** A local read carried the cluster time forward by the node's own monotonic clock alone.

| Option | Result |
|---|---|
| Send every read of a row with a `TTL` to the leader | Not built: read replicas would serve no such table |
| Derive the error from the age in the answer to a `STALE` read | It does not work: without writes, that age stays small however long the freeze was |
| **The peer's answer has its cluster time, and the later of the two times counts** | Chosen. One of two clocks is correct. It needs cluster version 6 |

**Cost.** An `AFTER` read that returns a row with a `TTL` waits for one round trip to the nearest data node, which all waiting reads share, and goes to the leader if none answers in 250 ms. A node that hears no leader either serves the rows with a `ttl_ms` of 0; the first version of the fix refused them, which made a cut-off replica useless for such tables. `STALE` reads already made that round trip. Rows without a `TTL` cost nothing.

**Test.** `TestFrozenReplicaOverstatesNoTTL` in the simulator.

## A leap second

RFC 3339 allows `23:59:60Z`, which Go's `time.Parse` rejects, so the field counted as no time and `IF ... LT NOW` was false. It now has the Unix time of the following second. `TestLeapSecondIsTheInstantOfTheNextSecond` shows it.
