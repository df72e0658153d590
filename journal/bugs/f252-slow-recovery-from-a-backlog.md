# F252: a backlog drained slowly on links with little to spare

It delayed recovery, and caused no loss or wrong answer.

**Found by** a model's traces of the slowest seeds of `TestClusterConvergesAfterRandomFaults`, after [F211](f211-repairs-of-shards-in-transit.md) was fixed.

**How it shows.** Nine nodes have links of 2.5 times the write rate. After their gateway's node has paused for 3 s, writes are late or fail for 12 to 28 s (five seeds).
With random faults and mixed scopes, about one seed in 40 exceeds that test's 30 s, before and after the fix of F211.

| Seen in the traces | Tried |
|---|---|
| The gateway sends seconds of writes at once, and the leader's link is idle until they have arrived. Then the gateway's link is idle while they are replicated, and the next backlog forms | Batches of 64 KiB: 7, 7, 9, 20 and 30 s on those five seeds. Not kept |
| A replica leaves its peer at a lag of 250 ms. The leader then sends it a second stream on a full link, and it falls behind again | Staying with the peer until the lag has not fallen for 500 ms. Recovery under `majority` took 5.2 s on average instead of 2.2 s, and 2 of 48 seeds of mixed scopes failed. Not kept |
| Suspended writes are logged twice, which takes much of the spare capacity | Nothing |

**The first cause** was the admission window. It is the user's rate plus a spare 20,000 units a second, for 200 ms. That is up to 8 MB, whatever the link, so the whole backlog left at once.
After a pause or a stall, a gateway now restarts the spare rate at half of its user's rate, and doubles it each second. Seconds of late or failed writes after the pause, by seed:

| Change | Result |
|---|---|
| None, or only a window for the backlog in the gateway | 11.5 to 27 s in four seeds. The backlog arrives call by call from the sockets, so the gateway never sees it as one |
| A low spare rate while the leader uses relays | 9 to 17 s. After 3 s without writes the leader had returned to direct fan-out, and forgotten the reason |
| A low spare rate while the link has a known limit | 2 to 8 s in eight seeds. But it also kept the lag of a saturated leader under 1 s, so that leader was never replaced, and four simulator tests failed. The commit "Bound the admission's spare rate by the leader's link" has it |
| That, and the replicas' median lag as pressure | 5 to 9 s in four seeds. Not kept |
| **The gateway restarts its spare rate** | 1.5, 2, 3, 4.5, 5.5, 5.5, 5.5 and 6 s |

**Cost.** For some seconds after a leader change, the window of a user with a low rate grows only with that rate, so a sudden burst can wait about 100 ms longer.

**The second cause** was that replicas left the live stream for a lag that all of them shared. Those eight seeds had been lucky: of 24, eleven took over 7 s. Even the smaller backlog takes the links about 0.5 s, which is the lag at which a replica is sent to a peer.
Its feed takes the link of a relay, so the others lag too. In one trace, two peers fed six replicas while the leader's link was three quarters idle.

A replica now stays with the leader while its lag exceeds the median by at most 0.5 s, up to a lag of 1 s. The table has the seconds until the last late write is 1 s old, in 24 seeds. A run ends at 12 s.

| Change | Mean | Worst |
|---|---|---|
| None | 6.8 | 12 |
| A source of a feed takes fewer turns as a relay | 6.5 | 12 |
| That, and an answered write frees no earlier one from the admission window, which had been the suspect | 6.1 | 12 |
| The first, and the leader feeds the replicas once each peer has two | 5.8 | 12 |
| Those two, and no parity during a backlog | 6.3 | 12 |
| Only the lag beyond the lowest replica's counts | 3.3 | 12 |
| Only the lag beyond the median counts | 2.1 | 3.75, but the only live peer no longer fed a returning majority |
| That, up to 1 s | 2.1 | 3.75, but a replica that the leader was feeding counted as live too early, and its queue switched the leader to relays |
| **That, only for a replica that is in the live stream** | 2.1 | 3.75 |

The share of failing seeds with random faults was not measured again.

**Test.** `TestBacklogOfAGatewayDoesNotFloodSlowLinks`, which now allows 4 s instead of 7.
