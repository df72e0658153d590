# One estimator for replication's paths

**Problem.** A sender estimated each path's base round trip three times, and the log rate twice. `fan_out=auto` read the median link, although a strict
receipt needs the slowest. With synthetic samples it stayed direct at 40 ms of queue on four of eight links, and through a slow rise on all, which its 20 s base absorbed.

| Change | What it gains by itself |
|---|---|
| `pathEstimator` serves the fan-out, zones, repairs and catch-up | Two estimators fewer |
| The policy reads the second slowest link | It sees 40 ms on four of eight links |
| A base lasts until the next session or retest | It sees all of a rise to 40 ms over 10 minutes |
| Direct fan-out ends at half of the catalog's shortest first timeout | Nothing with the built-in scopes, where that is 10 ms as before |

These are unit and simulator results. None was measured on real machines.

| In `engine/replication` and `engine/monitor`, without tests | Before | After |
|---|---|---|
| Estimators of a base delay | 3 | 2 |
| Estimators of the log rate that a controller reads | 2 | 1 |
| Constants whose line matches `\w+ += .*time\.(Micro\|Milli\|Second\|Minute)` | 57 | 53 |

No controller that acts on these estimates was removed.

## Not built

- **Fixed stripes above a log rate.** At 90,000 writes/s on one set of separate machines, one run each, direct gave 94.6% strict receipts and stripes 88.9%.
- **The slowest link.** One faulty replica would change everybody's route, which cannot help it.
- **The send window's base from the same estimator.** It must follow a longer path at once, and it times received bytes rather than echoes.
- **One state per replica** [followed](replica-state.md).

## The monitor, counted from receipts

Its rule is unchanged. `bench` and the monitor's tests now share one definition of a transition. These are replays of traces.

| Trace | `timeout` | `predictive` |
|---|---|---|
| Separate machines, 90,000/s, direct | 94.96% strict | 94.42%: misses the target of 0.5 points |
| The same with stripes | 91.86% | 91.40% |
| Stalls of 20 to 100 ms that move between nodes, every 2, 0.5 and 0.25 s | 97.92, 92.11, 85.28% | 97.77, 92.06, 85.19% |
| Phases in which 2% of one replica's frames are late | 14 transitions in a minute | 14: misses the target of 4 |

Only a hold would damp the last row. It would give up the three quarters of receipts that are strict in such a phase, and all of those between the phases.
A failure added to the first two traces is skipped after a median of 32 and 45 ms, against a target of 25.
