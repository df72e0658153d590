# F840: on slow links, the backlog of a paused gateway is refused

Open. It causes refusals, and no loss or wrong answer.

**Found by** a model's traces of `TestBacklogOfAGatewayDoesNotFloodSlowLinks`, for the third cause of [F252](f252-slow-recovery-from-a-backlog.md). All numbers are the simulator's.

**How it shows.** Nine nodes have links of 2.5 times the write rate, and the gateway's node pauses for 3 s. In 392 of 400 seeds, the shedder then refuses about 300 writes, which is nearly the whole backlog.
The [backlog after a stall should cause no refusal](../overload.md). In the other 8 seeds, only the 2 writes fail that were in flight at the pause, but the recovery takes 4.2 to 4.9 s.

**So that test meets its 4 s only because of the refusals.** It checks the last second's writes, and its comment expects the backlog to drain. A change of timing can move one of its three seeds into those 2%.

**Cause.** The shedder exempts the backlog that accumulates in samples without service. This one is read from the sockets in a sample that also has the answers to the writes in flight, so it is not exempt.
The first batch then takes about 300 ms to reach the leader. Unless its answer precedes the third sample, the backlog has risen three times, and shedding begins.

**Why it is open.** Without the refusals, the recovery exceeds the test's limit. The table has 32 seeds each, and a run ends at 10 s.

| Variant | Median recovery | Seeds of 4 s or more | Failed writes, mean |
|---|---|---|---|
| No shedding, before the small frames of F252 | 6.7 s | 32 | 410 |
| No shedding | 6.2 s | 32 | 45 |
| Gateway batches of 100 KiB, whose first answer comes sooner | 1.3 s | 10 | 197 |
| Gateway batches of 16 KiB | 4.3 s | 27 | 101 |

The traces show two limits of the drain. An answered `async` write retires all earlier ones, so the admission window grows with the gateway's link, while the replicas lag by up to 1 s.
And the gateway sends each increase of the window as one batch, during whose transfer the leader's link is idle. A fix needs the exemption and both of these, and measurements on machines.

**Test.** `TestKnownBugF840BacklogOfAPausedGatewayIsRefusedOnSlowLinks`.
