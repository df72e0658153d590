# Advice on a scope's timeout

**Problem.** A receipt says whether a write was strict, but not how much longer it would have needed. Choosing a timeout took a
confirmation trace, a test binary and one replay for each guess.

## Options

| Option | Result |
|---|---|
| A histogram of the time until the first step is met | Ignores the monitor. On a swinging lag, plain timeouts give 23% strict receipts and the monitor 2%. Not built |
| Keep the trace, and replay it for each query | About 200 MB an hour. Not built |
| Replay the monitor under 16 timeouts, and fill the rest from the histogram | Predicted 74.8% at 110 ms in the simulator; the next run gave 24.5%. A lag of 120 ms earns a hold at 110 ms and none at 140 ms, so nothing can be interpolated |
| Replay under all 52, and store for each write the lowest timeout that makes it strict | One histogram, but it assumes that a skip under one timeout applies to all shorter ones. The grace period depends on each timeout's own stalls, so that is false: 0.45 points too low in the simulator, and 0.02 to 0.33 in five of six local runs |
| **Replay under all 52, and count each separately** | Equal to the receipts in the three simulator cases, and within 0.07 points in 14 local runs. The curve need not rise monotonically |

The loop only appends to a slice: the writes of each scope in a pass, each changed index, and the pass's deadline. Another goroutine runs a second
`monitor.Monitor` on that, so the advice follows changes to the monitor. A timeout is replayed only while some lag has reached 75% of it in the last 2 minutes.

## What else mattered

- **Passes, not confirmations.** If both steps are met in one pass, the write is strict under any timeout. And no timer ends while the loop does not run, so a write
  needs a timeout only up to the time when its pass was due.
- **Latency under a skip.** A write that is skipped while it waits was first counted as if it had never waited. With stalls of 5 s, the curve showed a p99
  near 0.2 s up to a timeout of 4 s. Each timeout now has its own latency histogram.
- **A fault in progress.** A write is resolved only when its first step is met, or after 10 s. Those that have waited for 1 s count provisionally as degraded.
  Younger ones are dropped when the epoch ends.

## Following runs

Simulator, 60 s at 400 writes/s, with other noise in the second run (`go test ./internal/verify/sim -v -run AdviceHolds -advice-duration 60s -advice-seed 2`, and 3, before [its stalls were stratified](bugs/f71-scope-flaps.md#the-advice-test-that-passed-by-its-seed)):

| Noise | Advised | Predicted | Second runs | p99, predicted and actual |
|---|---|---|---|---|
| Stalls that move between nodes | 55 ms | 99.00% | 99.41%, 99.23% | 40 ms; 38 and 43 ms |
| One replica 40 to 60 ms slower | 70 ms | 100% | 100%, 100% | 65 ms; 61 ms |
| One replica 120 ms slower for 1 s in 4 | 130 ms | 100% | 100%, 100% | 130 ms; 121 ms |

Nine nodes on one machine that other work shared (load average 55 to 110 on 32 vCPUs), `booking` at 4,000 writes/s, 45 s for each run. The last column is the
estimate, from the second run's own confirmations, for the timeout that it ran with.

| First run | Advised | Predicted | Second run | Its own estimate |
|---|---|---|---|---|
| No fault | 28 ms | 99.90% | 99.87% | 99.87% |
| No fault, data in memory | 45 ms | 99.97% | 100% | 100% |
| One replica 30 ms slower, in memory | 65 ms | 99.95% | 100% | 100% |
| One replica 60 ms slower for 1 s in 4 | 80 ms | 99.74% | 99.60% | 99.56% |
| 1% loss on one replica, in memory | 220 ms | 99.17% | **100%** | 100% |
| No fault, one switchover | 22 ms | 99.91% | **94.24%** | 94.19% |
| No fault | 20 ms | 99.03% | **93.42%** | 93.40% |

So the replay is right, and the three misses are changes of the noise between two short runs. Three more pairs ran with the previous option, and differed by 0.6, 2.4 and
0.1 points. In one of them the estimate for the second run was 2.9 points too low, at 100 ms but not at 110 ms. The likely cause is a hold for a rising
latency in the replay alone, which depends on the phase of the monitor's 400 ms windows. That can still happen.

To separate a bias from the machine, six more pairs ran on three cores that no other process used measurably: nine nodes, 1,000 writes/s, 25 s for each run, and a target of 99.5%.

| Advised, ms | 12 | 20 | 12 | 10 | 12 | 10 |
|---|---|---|---|---|---|---|
| Predicted, % | 99.50 | 99.50 | 99.58 | 99.56 | 99.60 | 99.57 |
| Second run | 99.82 | 99.80 | 99.80 | 99.70 | 99.78 | 99.77 |
| Its own estimate | 99.80 | 99.78 | 99.79 | 99.68 | 99.78 | 99.77 |

All six are within 0.5 points, and the replay is within 0.02. Each second run was the better one, probably because the first began on a new cluster. The predictor is unchanged.

## Cost

`BenchmarkWrite` in `engine/telemetry`: 27 to 33 ns for each write, with its share of the pass, and no allocation. One 10 s profile of a leader at 20,000 writes/s on that
machine had 0.17 s in the loop, of the loop's 5.7 s and the process's 35 s, and 0.2 s in the replay.

## Separate machines

One pair at 90,000 writes/s, on a set whose replica c3 had 4 cores of steal. After 95 s at 20 ms, with almost no strict receipts, the advice for 99.5% was 200 ms, predicted 99.66%, and named c3 for 94% of
the cost. The next 93 s under that timeout gave 100%.
