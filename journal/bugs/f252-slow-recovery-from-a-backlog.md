# F252: a backlog drains slowly on links with little to spare

Open. It delays recovery, and causes no loss or wrong answer.

**Found by** a model's traces of the slowest seeds of `TestClusterConvergesAfterRandomFaults`, after [F211](f211-repairs-of-shards-in-transit.md) was fixed.

**How it shows.** Nine nodes have links of 2.5 times the write rate. After their gateway's node has paused for 3 s, writes are late or fail for 12 to 28 s (five seeds).
With random faults and mixed scopes, about one seed in 40 exceeds that test's 30 s, before and after the fix of F211.

| Seen in the traces | Tried |
|---|---|
| The gateway sends seconds of writes at once, and the leader's link is idle until they have arrived. Then the gateway's link is idle while they are replicated, and the next backlog forms | Batches of 64 KiB: 7, 7, 9, 20 and 30 s on those five seeds. Not kept |
| A replica leaves its peer at a lag of 250 ms. The leader then sends it a second stream on a full link, and it falls behind again | Staying with the peer until the lag has not fallen for 500 ms. Recovery under `majority` took 5.2 s on average instead of 2.2 s, and 2 of 48 seeds of mixed scopes failed. Not kept |
| Suspended writes are logged twice, which takes much of the spare capacity | Nothing |

**Test.** The expected failure `TestKnownBugF252BacklogOfAGatewayDrainsSlowly`.
