# F911: one wrong clock decided `IF ... NOW`

**Found by** a model-written test of documents, on real processes.

**How it showed.** One of three nodes was down, and another's clock an hour ahead. A hold with ten minutes left was released, and its confirmation got a final `CONFLICT`. A partition of 0.3 s did the same on nine nodes.

**Cause.** `NOW` was the upper bound of the cluster time, which of two readings is the higher. That is safe for the start of a `TTL`, but a condition can go wrong in either direction.

| Option | Result |
|---|---|
| Refuse whenever the two bounds give different results | Not built: the lower bound is a reading as it was received, so it trails by a heartbeat and a one-way delay. A healthy cluster would refuse every write within 50 to 200 ms of its deadline |
| Carry the lower bound forward by the leader's monotonic clock | Unsafe: that clock may be the wrong one |
| Make such a write wait until both bounds have passed its field | Not built: it needs another kind of waiting request, and still a refusal for an hour's error |
| **Refuse if the field lies between the upper bound and the lower bound plus 300 ms** | Chosen. That is the highest age of a reading plus the clocks' tolerance, so the interval is empty while the clocks agree |

**Cost.** While only two clocks are reachable and disagree, conditions on times between them are refused, also if the higher clock is the right one.

## The other users of the cluster time

| User | Bound | Effect of a wrong clock |
|---|---|---|
| The start of a `TTL`, and of a snapshot's lease | Upper | They last longer |
| Expiry, the end of a lease, the log's time and so the retention of request IDs | Lower | They come later |
| `ttl_ms` | Upper, by two clocks since [F922](f922-ttl-and-leap-second.md) | It is lower |

**Test.** `TestOneWrongClockDecidesNoConditionWithNow` in the simulator.
