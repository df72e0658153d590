# F211: repairs of shards in transit halve the throughput of a backlog

**Found by** `TestClusterConvergesAfterRandomFaults` with `-scenario-seeds 20`: nine nodes, scope `all`, seed 10.

**How it showed.** On links of 2.5 times the write rate, no write succeeded in the 30 s after the faults had ended. The gateway delivered about 3 s of queued writes at once, and the replicas received them at only the write rate.
They timed out or were refused, and meanwhile the gateway had queued the next 3 s.

**Cause.** A shard is due once the bytes ahead of it can have left the leader. That omits the relay's copies: one full frame for seven recipients takes it 180 ms, and it was due after at most 100 ms.
About 20 repairs a second took half of the leader's link, and each repair is forwarded too, which delays further shards.

**Fix.** For a chunk that is sent during a backlog, a running relay gets the time to copy the bytes in flight to every recipient. A relay that has not confirmed for 100 ms gets none.

| Option | Result |
|---|---|
| Add the copies of the chunk itself to the due time, times 1, 2, 4 or 16 | Recovery mostly got shorter with the factor, over 8 to 12 seeds. The factor is arbitrary, and also delays the repair of a dead relay |
| The allowance for every chunk | At most 5.1 s on 12 seeds, but a slow relay held up the live stream of `rotate` for 170 to 560 ms, and three tests of faulty relays failed |
| **Only during a backlog** | 6 to 16 repairs in a second of overload, against 29 to 58, over six seeds |
| Also for every large chunk | Three of the 12 seeds tried still took over 15 s |
| Also 240 ms until a relay counts as stopped, and no repair of its later chunks | Three of those 12 still took over 15 s |

**Cost.** During a backlog, the shard of a stopped relay is repaired up to 100 ms later. That of a slow relay waits for the allowance, which is 0.8 s with 2 MiB in flight to eight replicas.

## Bursts, repeated repairs, gateways and sources

Counting the repairs by their reason showed that most repeated an earlier repair, whose forwarder had only a round trip for its own copies.

| Cause | Fix |
|---|---|
| The forwarder of a repair had no allowance, and later chunks were repeated within theirs | Both get it |
| The first chunks of a burst are sent before there is a backlog | A backlog extends the allowance to the chunks of the last 3 ms |
| A node whose gateway sends half of the log's bytes was a relay. Its requests took up to 1.2 s | It is none while three other candidates remain, and counts as one copy when a source is chosen |
| The only live peer fed seven replicas, beside an idle link of the leader | If the replicas beyond two for each peer would be the leader's main cohort, the leader feeds them |

| Option | Result |
|---|---|
| Decide on the backlog when a repair is requested | A failed relay stalls the live stream, which then looks like a backlog. Two tests of failed relays failed |
| The leader feeds whatever exceeds two copies on a peer | The best recovery after random faults, but a minority cohort is paced, and `two_groups_pause` no longer converged |
| The same with three copies | Lost most of the gain |

**Result.** Over three seeds, a burst of 40 writes causes 0 or 1 repair instead of 20 to 23, and one of 80 as few instead of 13 to 17. Seven replicas that stalled for 1.5 s recover in 5 to 13 s instead of 7 to 18 s (six seeds).
After random faults on nine nodes, the mean recovery fell from 4.4 to 2.2 s under `majority`, and from 4.6 to 3.9 s with mixed scopes, which is within the noise. It stayed at about 4 s under `all`.
The slowest seeds are as slow as before, for other reasons: [F252](f252-slow-recovery-from-a-backlog.md).

**Cost.** During a backlog, a repair whose forwarder runs but cannot reach a replica is repeated only after the allowance. While most replicas lag, catch-up uses the leader's link and disk.

**Tests.** `cases_relay_backlog_test.go` in the simulator.
