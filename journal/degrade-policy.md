# When to degrade and when to restore

## Problem

Two targets conflict. A healthy cluster must give 99.9% of receipts at the first step although a replica sometimes stalls for
20 to 50 ms, so the hold after a stall must be almost zero. Lag that swings across the timeout must cause at most 4 transitions a
minute, so the hold must exceed 10 s.

The tables come from synthetic traces in simulated time, with a 20 ms timeout and one seed:
`go test -v ./internal/monitor`. The parameters were chosen on these same traces, so they are not an independent evaluation.

## Options

1. **Token bucket.** Slow time first spends an allowance of 250 ms, which refills at 5% of real time. The excess adds 16 times as
   much hold, doubled per relapse, up to 12 s.
2. **Plus settling windows.** An episode that starts within 250 ms of the last slow time needs 250 ms without any. A step whose wait
   stays above 65% of the timeout needs 2 s, which count as slow time if it becomes slow again.
3. **Plus counting the 250 ms window as slow time** in the same way.
4. **Plus a wider test for recurrence:** 1 s instead of 250 ms.

Most transitions in any minute:

| Trace | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Irregular square wave, phases of 1 to 10 s | 1 | 1 | 1 | 1 |
| Sine from 8 to 32 ms with jitter | 11 | 1 | 1 | 1 |
| Phases in which 2% of batches are 20 to 50 ms late | 16 | 4 | 3 | 3 |
| Steady 15 ms with exponential jitter | 216 | 1 | 1 | 1 |
| All nodes slow and noisy | 15 | 5 | 5 | 3 |
| Ramp to 40 ms over 30 s | 13 | 1 | 1 | 1 |

Sixteen isolated stalls in 323 s cost 283 ms of degraded time (0.09%) under all four. Each stall is two transitions.

The wrong guess in option 1 was that square waves are the hard case. A lag that crosses the threshold slowly produces many short
episodes before the allowance is spent, and a lag just under it never spends the allowance. Ten real processes at 40,000 writes/s
showed this first, with dozens of transitions a second.

Option 4 is in use. Against the other policies, on 127 s of the sine trace:

| Policy | Transitions | Degraded | Strict while the lag exceeds the timeout |
|---|---|---|---|
| Timeout only | 0 | 0 s | 60.8 s |
| Check every 5 s | 18 | 55.0 s | 19.2 s |
| Plain threshold | 1,596 | 60.8 s | 0 s |
| Predictive | 1 | 121.9 s | 0 s |

## Costs

- Stability costs strict commits: twice the degraded time of the plain threshold above.
- The 15 ms replica never reached the timeout while strict, but its jitter reaches the 18 ms threshold. It is degraded 98% of the
  time, against 44% under option 1. A replica stays strict only below 90% of the timeout.
- On a shared machine with 54 to 66% CPU pressure, replicas stall several times a second. That is indistinguishable from flapping,
  and only 2 to 3% of receipts were at the first step at 5,000 to 12,000 writes/s, with a median latency of 8 to 14 ms.
- One simulated millisecond with five nodes and six scopes takes 0.86 µs of CPU, the trace included.
