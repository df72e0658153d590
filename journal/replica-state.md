# One state per replica

**Problem.** Six places decided separately that a replica is slow, from their own copies of its contact time and lag: `Progress.GetHealthy`, the catch-up flag,
the choice of relays, the log grant's eligibility (1 s), the control plane's settling (700 ms) and the monitor. A replica that the monitor held for flapping
was still a relay, and one that had returned from an outage was settled at different times for a grant and for a handover.

**Decision.** `engine/replicastate` holds each node's lag, latency, last message and state: unreachable, catching up or live, with the flags unsettled, held and suspect.

| Reader | Reads | Deleted |
|---|---|---|
| Monitor | Lag, latency, trend and suspects. It writes *held* | Its own records |
| Catch-up | The state | Its flag, and a threshold for a falling lag |
| Relay choice | Lag, live and held, and the feeds that `Progress` has assigned | A delay from the send windows, and a second list of sources |
| Grants | Live and unsettled | An expiry time for each node |
| Handover | Live, unsettled and held | A change time for each node in the control plane, and a timer in the engine |

Lateness stays in the monitor, because it is relative to each step's timeout. Relays are still compared within their cohort: a state "slower than the median"
would name every node of a distant group. Read hints keep their own timeout, which measures the store and not the log.

## Other deletions

| Candidate | Result |
|---|---|
| The cohort's second send window | Now a function of the estimator's log rate. Twelve simulated backlogs, at round trips of 2 to 120 ms, drained in 8.9 s in all against 8.3. `TestBacklogDrainsWithFailedRelays` fails for 1 of 160 other seeds and cases, against 2 before all these changes: a [split cohort](thin-leader.md) remains possible |
| That window as 2 MiB plus twice the bytes of a round trip | 8.4 s, but by calculation it throttles 100 MB/s of log from 26 ms of latency. Not used |
| The backlog correction in the choice of relays | Kept: without it one relay took a whole burst |
| `periodic` and `threshold` | Now only in the replay that compares them |
| Four delays of 3 to 4 ms, and three retry intervals of 10 s | `hopDelay` and `retestInterval` |
| Two per-user rate limiters | `pacing.UserRates` |
| `relay = true` | Kept. It is no controller, and sends 2 copies of a frame between groups, where `rotate` sends 6 |
| `flow/probe` | Kept. The Go client's writes and a router's `STALE` reads still pass through one replica |
| The gateway's slow start | Kept unmeasured. Credits allow 200 ms of requests at once, which is what it divides |

## Counts

*Timing constants* are the uses of `time.Nanosecond` to `time.Hour` outside tests, comments and test tools. A *named* one is on a line `NAME = VALUE`; the others are mostly
conversions of units, and some defaults. The *commit path* is the whole of each package that a write passes, and `control`. `tools/flowcontrol/count-durations.sh COMMIT...` counts them.

| Commit | Commit path: named | In all | Whole product: named | In all |
|---|---|---|---|---|
| 16c190d (0.1.0) | 88 | 109 | 142 | 184 |
| 23ab9a7 (0.2.0) | 220 | 258 | 297 | 373 |
| dab67d9, before these changes | 236 | 286 | 376 | 493 |
| 4f62f38, after them | 217 | 266 | 362 | 478 |
| 30794a3, with the pacing of frames and applies, and a limit for floods | **221** | 271 | 367 | 485 |

So the goal of fewer constants than 0.2.0 is missed by two. About half of the decrease merges constants of one meaning. The packages of the commit path have also gained snapshots, client lists and router takeovers since 0.2.0.

A *controller* is state that measurements change over time, and that changes a limit, a rate, a timeout or a route. An estimator that a controller reads counts too. This list is by hand.

| Area | In both | Only in 0.2.0 | Only now |
|---|---|---|---|
| Router | Probe head start, node ranks, a node's lag | Move suppression | |
| Admission | Service rate, growth detector, classifier, read budget | Base latency, shedding limit, extra latency | Issuer, batch interval, window scale, client timeout estimate, handshake interval |
| Gateway | Batch pacer, slow start, pipeline window, pipeline detection, reply allowance | | |
| Leader's reads | Read load | | Hint timeout |
| Paths | Send window, route policy, zones, relay suspicion, relay bypass, repair delay, catch-up rate, source timeout | Cohort window, two base delays, two log rates | One base delay, one log rate |
| Replicas | Grace period, hold, trend, `LAG CONTROL` | Catch-up flag, grant eligibility | Replica state |
| Control | Lease length, placement probe | | Handover backoff |
| Disk | Background budget, zero filling | | |
| **Total** | **29** | **11** | **10** |

So there are 39 controllers against 40. The count of 31 that began this work came without a list, and cannot be repeated.
Rules without a state, such as the cohort limit and the intervals of frames and applies, are not counted, so the margin of one depends on the definition.
