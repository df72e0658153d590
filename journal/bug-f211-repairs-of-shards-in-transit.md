# F211: repairs of shards in transit halve the throughput of a backlog

Partly fixed. It delays recovery, and causes no loss or wrong answer.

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

**Still open.** The first chunks of a sudden burst are sent before there is a backlog. They are repaired, which probably makes the later ones miss their allowance too: one burst of about 13 frames caused 17 repairs.
Seeds 1 to 21 on nine nodes now pass, but that is weak evidence. Their mean recovery takes 4.5 s, as that of the passing seeds did before, and the longest 24 s of the 30 s allowed, with the same cycle. Other seeds may well fail.
The due time assumes a rate of one window in 400 ms. A measured delivery time should replace that; it must not learn from the waits for a slow relay.

With stripes, a gateway's node is also chosen as a relay while its uplink is full. Its requests then took up to 1.2 s, for about 10 s, without any fault (mixed scopes, seed 7).

**Tests.** `TestBacklogAtRunningRelaysCausesFewRepairs`, and the expected failure `TestKnownBugF211SuddenBurstIsRepairedAlthoughNoRelayFails`.
