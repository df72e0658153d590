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

**The third cause** was the size of a burst's frames. The test's seed 2 failed after the monitor's limit for each scope (fb9bc67c), and 7 of 200 seeds did, against 1 before it.
That commit was a wrong guess: its parent fails 8 of the next 200 seeds. Ignoring the monitor's holds in the choice of relays gave 9 of 200.

A chunk has at least one frame, and a burst fills frames of four times a chunk's size. A relay needs 200 ms for its seven copies of one, during which no replica advances and all ask for repairs.
Each repair is such a frame too. In seed 2 the gateway's node forwarded several, its requests waited behind 400 kB, and they then arrived as a second burst.

The leader now ends a frame at a chunk's size if it uses relays, or knows a limit of direct fan-out. The table has the seconds of recovery, as above. A run ends at 10 s.

| Change | Seeds | Median | 3 s or more | 4 s or more | Worst |
|---|---|---|---|---|---|
| The parent of fb9bc67c | 400 | 2.2 | 29 | 9 | 10 |
| None | 200 | 2.1 | 19 | 8 | 10 |
| A busy gateway's node forwards no repair | 200 | 2.2 | 16 | 4 | 10 |
| That, and no relay counts as stopped in a chunk's first 100 ms | 200 | 2.2 | 17 | 4 | 10 |
| Small frames while the route has relays. The idle leader had returned to direct fan-out, and framed the first burst before it left that | 200 | 1.9 | 12 | 4 | 5.9 |
| **Small frames also while direct fan-out has a known limit** | 400 | 1.4 | 8 | 8 | 4.9 |
| That, and a busy gateway's node forwards no repair | 400 | 1.4 | 8 | 8 | 10 |

With the chosen change, 392 seeds take at most 2.1 s. The other 8 are those in which the backlog is served instead of refused: [F840](f840-backlog-of-a-pause-is-refused.md). Three of them are among the first 200.

**Cost.** Such a leader cuts a burst into up to four times as many frames, and encodes uncompressed ones in its loop instead of on a worker. A leader whose link has never been a limit is unchanged.

On separate machines at 90,000 writes/s, that cost was too high. These are alternated runs of 20 s against 110574ef, which has the large frames. The two sets of machines differ, and both had up to 4.6 cores of steal on a replica.

| Frames | p99, ms | Of 110574ef | The leader's loop was busy, % | Of 110574ef |
|---|---|---|---|---|
| 64 KiB, on a leader with 0.9 to 2.1 cores of steal | 492, 221, 434 | 426, 145, 152 | 88, 86, 89 | 83, 83, 80 |
| **At least 8 ms of the log's rate,** on one with up to 0.5 | 82, 69, 90 | 34, 74, 36 | 57, 64, 51 | 62, 62, 49 |

A slow loop normally recovers by cutting fewer frames, and the fixed size prevented that: the leader synced 410 to 470 times a second instead of 210 to 310. So the limit now grows with the rate, and is about the old one at 30 MB/s.
The second set shows the same load of the loop, but its leader was not short of CPU. Its p99 follows the strict share, which was 62, 30 and 78% against 4, 23 and 28%, so it cannot show that the latency is restored.
It ran with the fan-out's own estimate of the rate. That follows a burst at once, and failed `TestRelaysForwardABurstInSmallMessages`, so the code takes the rate of the last seconds, which is the same under a steady load.

**Tests.** `TestBacklogOfAGatewayDoesNotFloodSlowLinks`, which now allows 4 s instead of 7, and `TestRelaysForwardABurstInSmallMessages`.
