# Checks of 0.5.0: the monitor's tests

A model that had not written [the two redesigns of the holds](scope-holds.md) compared the tests with those of 0.4.0 and of the first design. All figures are from deterministic replays. Nothing was measured on real processes.

## Limits that had been loosened

| Test | Loosened to | Now |
|---|---|---|
| Two distant stalls | 1 s more for each | Restored ([F733](bugs/f733-first-hold-ignores-the-stalls-interval.md)) |
| 300 ms every 2 s, at timeouts of 20 and 150 ms | 5 transitions | Restored to 4; both have 3 (F733) |
| The advice for a stall of 500 ms | A replica that is 1 ms slower | Restored to the file of 0.4.0, since that stall earns no hold (F733) |
| Several replicas in turn | Only the steady state, and one case less | Restored for stalls every 1.5 s. The other nine cases are [F730](bugs/f730-stalls-exceed-four-transitions.md) |
| A retransmission every second | 7 transitions | F730 |
| Stalls of random replicas every 2 s | Removed | [F731](bugs/f731-frequent-stalls-hold-a-scope.md) |
| The decay of a hold | 11 s more | [F732](bugs/f732-third-hold-is-too-long.md), and a test of the present rule |

The targets, of four transitions under 1% loss and 2 s for two pauses, require none of the looser limits. They do require a hold from some rate of stalls on, which is the cause of F731.
Each expected failure also bounds its figure. Loss on one replica had no test, and its replay is the worst case of F730.

## What each half of the fix gains

Percentages are of strict receipts.

| Trace | Before | No hold for a single stall | And a hold for the interval |
|---|---|---|---|
| Four distant stalls of 400 ms: degraded time | 5.5 s | 1.5 s | 1.5 s |
| 300 ms every 2 s: transitions | 5 | 5 | 3 |
| A random node stalls every 10 s | 97.06% | 97.14% | 97.04% |
| A random replica stalls every 2 s | 22.9% | 22.9% | **18.7%** |
| One replica stalls every 7 s | 70.7% | | **67.8%** |
| 450 ms on replicas in turn, every 1.5 s: transitions | 1 | | **3** |
| Pareto outages | 97.7% | | 98.1% |
| The recorded busy replica, noisy machines and packet loss | 65.8%, 43.5%, 9.3% | The same | The same |

The bold cells are the cost. I expected the first half to add transitions under the recorded loss, since the first hold was meant to join its first stalls. It added none from any of the eight starting points.

## Three other reviews

- **`TestReadWaitsForAConfirmationOfTheEpoch` is as strict as before.** A received frame now confirms the epoch, so the test has to withhold frames. Both cases fail if a read does not wait, and if a frame counts without its receivers.
- **`TestPausedLeaderAddsNoOutageWhenItResumes` keeps its assertions, but its new first write avoids a real gap.** A failover records no outage if no frame has a time yet, which is so for the first 0.1 s of a cluster without writes. That is now fixed ([F770](bugs/f770-first-failover-without-outage.md)).
  The gap remains, and the monitoring page states it.
- **`followsCohort` cannot keep a stuck replica on the live stream.** Lag is the age of the oldest unconfirmed entry, and the limit is at most 1 s. A replica that keeps up can stay there with a lag of 0.5 to 1 s, but only while most replicas lag by no more than 0.5 s less.
  It is not live meanwhile, as before. Neither end had a test; `TestReplicaLeavesTheLiveStreamOnceTheCohortDoesNotExplainItsLag` has both.

## The third design

Another model reviewed the commit "Limit transitions for each scope, and only skip short stalls". It found [F830](bugs/f830-limit-holds-a-scope-too-long.md).

| Test | Change | Now |
|---|---|---|
| Stalls at every period | 60 s for the last restore, as in 0.4.0, instead of 30 s | Restored to 30 s |
| The expected failure for one lossy replica | 24 transitions in the receipts instead of 23 | Kept: timeouts alone have 24, and the test says so |
| The age of a degrade's event | 350 ms instead of 250 ms, which 0.4.0 had too | Kept. A listed degrade now counts toward the limit. Every test that counts events therefore omits stalls of 250 to 350 ms; the counts from the receipts include them |
| The end of the third hold | Removed | Its replacement, the test of 0.4.0, allows 8 s less |

**No more writes wait for the timeout than under the second design.** Models of the six faults of `run-faults.sh` were added to four recorded traces, at ten start times each. Each cell has the mean count of writes that timed out in 10 s, before and after that commit.

| Trace | Kill | Pause | Slow disk | Slow link | Bandwidth | Flapping |
|---|---|---|---|---|---|---|
| One machine | 3,644; 3,644 | 4,451; 4,451 | 4,451; 4,451 | 4,451; 4,451 | 5,229; 5,229 | 1,283; 1,283 |
| Separate machines | 1,381; 1,381 | 1,533; 1,533 | 1,525; 1,525 | 1,525; 1,525 | 1,857; 1,857 | 538; 538 |
| A busy replica, in thousands | 211; 177 | 226; 193 | 224; 192 | 226; 193 | 227; 194 | 227; 91 |
| Noisy machines, in thousands | 226; 100 | 244; 105 | 243; 105 | 243; 105 | 244; 106 | 246; 78 |

The median and the highest of the worst 1 s p99 were equal in all 24 cases. So the replays do not explain the 22.5 against 19.7 ms on saturated cores, whose ranges overlap.
The last two rows pay for their fewer timeouts with strict receipts: a pause leaves 39% instead of 45%, and 13% instead of 26%.

After F830's fix, nine real nodes on three cores took 500 writes/s, at 0.5% steal, in one run each. With the main job's faults, the pause of 4 s degraded `strict` for 5.1 s and the leader's kill of 5 s for 6.1 s, and all other receipts were strict.
A rolling restart of eight replicas in 30 s kept it degraded from the second node until 13 s after the last one's return.
