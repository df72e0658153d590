# When to degrade and when to restore

## Problem

Two targets conflict. A healthy cluster must give 99.9% of receipts at the first step although a replica sometimes stalls for
20 to 50 ms, so the hold after a stall must be almost zero. Lag that swings across the timeout must cause at most 4 transitions a
minute, so the hold must exceed 10 s.

The first two tables come from synthetic traces in simulated time, with a 20 ms timeout and one seed:
`go test -v ./internal/engine/monitor`. The parameters were chosen on these same traces, so they are not an independent evaluation.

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

## Costs of option 4 alone

- Stability costs strict commits: twice the degraded time of the plain threshold above.
- The 15 ms replica never reached the timeout while strict, but its jitter reaches the 18 ms threshold. It is degraded 98% of the
  time, against 44% under option 1. A replica stays strict only below 90% of the timeout.
- On a shared machine with 54 to 66% CPU pressure, replicas stall several times a second. That is indistinguishable from flapping,
  and only 2 to 3% of receipts were at the first step at 5,000 to 12,000 writes/s, with a median latency of 8 to 14 ms.
- One simulated millisecond with five nodes and six scopes takes 0.86 µs of CPU, the trace included.

## Real processes

Ten processes on one 32-core VM, at 40,000 `booking` writes/s with bursts to 90,000. [Monitor](measurement-log.md#earlier-the-monitor-and-the-leader) has the method.
Three defects showed that no synthetic trace had.

### All nodes drained their write buffers at once

The p99 of each 100 ms was 10 ms, but 35 to 80 ms every 2.5 s. Guesses, each with one short run:

| Guess | Result |
|---|---|
| The shared disk | Wrong: on tmpfs the p99 was 48 ms against 29 |
| Garbage collection | Wrong: marking took 5 to 8 ms on the leader, at other times |
| Scheduling, since CPU pressure was 35% with a third of the cores idle | Two pinned cores per replica did not help. `GOMAXPROCS=5` cut the leader from 4.2 to 3.1 cores |
| The store | Right. In execution traces, every node began 200 to 300 ms of draining at the same log index |

A random size for each node's first drain removed the spikes, until the periodic flush realigned the nodes every 10 s. A random
phase for that flush does both, and stayed.

### A steady offset plus common noise earned a hold

A replica with 8 ms of link delay left 43% of receipts strict. Stalls of the whole machine took it past 18 ms first, so it alone
looked slow, and the settling windows turned that into a hold. To compare options on equal noise, I logged every append and
confirmation of one healthy minute with two bursts. I replayed it through the monitor, with one replica's confirmations shifted.

| Option | Strict, +0 / +4 / +8 / +12 ms (%) | Transitions, +0 / +8 ms | Timeouts in seven ramps of 2 ms/s |
|---|---|---|---|
| Timeout only, the upper bound | 99.2 / 98.9 / 96.9 / 91.0 | 0 / 0 | |
| Option 4 | 96.9 / 74.3 / 1.8 / 0 | 138 / 3 | 0 to 789 |
| 5: no hold unless 17 ms behind the majority | 97.1 / 95.0 / 86.5 / 6.1 | 144 / 472 | 0 to 1,441 |
| 6: subtract the majority's wait above its average | 98.7 / 92.5 / 29.8 / 0 | 36 / 33 | 150 to 18,592 |
| 7: subtract the replica's average offset | 97.0 / 96.3 / 84.5 / 18.3 | 134 / 114 | 400 to 1,309 |
| 6 and 7 | 98.7 / 98.2 / 95.8 / 85.2 | 34 / 44 | 999 to 23,887 |
| 8: both, but neither while the offset is rising | 98.7 / 98.3 / 95.9 / 66.6 | 34 / 42 | 0 to 721 |
| 9: as 8, with held replicas unfiltered | 98.7 / 98.2 / 95.6 / 0 | 34 / 40 | 0 to 721 |
| **10: as 8, with the first 250 ms of a relapse unfiltered** | 98.7 / 98.3 / 95.6 / 62.2 | 34 / 42 | 0 to 721 |

Under noise, a steady replica and one halfway up a ramp have the same waits; only the trend separates them, hence option 8. That
failed the synthetic test with all nodes slow and noisy (7 transitions against 4), because filtering also released held replicas.
Option 9 passed it, but trapped a replica whose delay began during the run: 1.8% strict at +8 ms, against 90.7% under option 10.
With seven other seeds of that test, option 10 had 5 transitions once, and option 4 never more than 3.

Option 10 costs timeouts in common stalls: 0.62% of healthy commits against 0.25%. Over 124 replayed kills, the degrade came after
16.8 ms at the median and 23.5 ms at worst, against 16.1 and 20.5 ms. On real processes, 8 ms of delay left 96% strict. The ramp had no
timeout, against 87 before.

Under overload, `group_strict` changed steps every 20 to 40 ms at waits of 60 ms. A restore now needs 2 s without slow time while
the later steps also exceed the timeout. On a synthetic trace, that and option 10 give 1 transition a minute, and option 10 alone 5.
The overloaded cluster was not measured again.

The healthy target remains missed. Ten minutes gave 95.6% of receipts at the first step, and 0.39% after a timeout. Of 234
degrades, 231 lasted under 0.25 s and 3.2 s in total. The other three, all in bursts, lasted 1.7, 3.7 and 10.1 s, and two of them named
the leader itself. Treating the leader's own stalls differently was not tried.

### `LAG CONTROL` oscillated

The delay moved across its range in one second, up while the lag exceeded the limit and down otherwise. But the lag is the age of
the oldest entry, so it shows a change of rate one lag later. The delay is now proportional to the backlog divided by the replica's
confirm rate, which responds at once. With 500 closed-loop clients, a 10 MB/s link and a limit of 500 ms:

| Controller | Writes per second | Lag (s) | p99 (ms) |
|---|---|---|---|
| Integrating the lag | 9,000 to 63,000, with a period of 3.5 s | 0 to 1.3 | 53 |
| Proportional to the backlog | 30,000 after 3 s | 0.63 to 0.66 after 3 s | 38; about 20 once settled |

The price is a standing lag of one to two times the limit.

### Which version each run used

Option 4, with the random flush phase: one 12 s run per fault with its `majority` twin, the 60 s absence, the 10 minutes degraded,
the idle restore, the 10 MB/s link, the network split and the three other policies, which do not use the filter. The rest used
option 10. Of twelve short faults injected under it, three fell into bursts in which the scope was already degraded, and gave no
figure. The healthy and swinging 10-minute runs and the square wave omitted the two checks that scan all data. A first healthy run was discarded because
another process exhausted the machine's memory; its first 155 s had 98.9% of receipts at the first step.

The slow disk's first figure was 47 ms. That included up to 100 ms until the node polls the injector's file; later runs count from the node's log line.

## A rule tuned on recorded traces

Everything above describes the rule of 0.1.0, which commit 918873f removed.

### Problem

On separate machines that rule left 1 to 30% of receipts strict where plain timeouts left 99%. Its allowance treated stalls that move
between nodes as one flapping replica, and it degraded at 90% of the timeout, which a busy cluster reaches all the time.

### Method

`/debug/confirmations` records the leader's appends and confirmations, and `replay_test.go` passes them through any policy and a model of
the commit path. The model matched the live runs of the same policy to within 0.5 points in five of five comparisons with a share
above 95% (98.26 against 98.38%, 96.96 against 96.46%, 99.47 against 99.43%, 98.80 against 98.73%, 95.78 against 95.31%). The separate machines are
one set of nine VMs. The one machine had other work, and 4 to 10% steal.

Strict receipts, in percent. The first two columns are whole traces. The last two omit the first 2 s, as a benchmark's warm-up does.

| Trace | `timeout` | 0.1.0 | `timeout` | New rule | Median time to skip a failure |
|---|---|---|---|---|---|
| Used for tuning: one machine, 2,000/s, 88 s | 96.96 | 94.92 | 96.90 | 96.84 | 65 ms |
| One machine, 15,000/s, 88 s | 99.73 | 98.45 | 99.76 | 99.67 | 22 ms |
| One machine, 40,000/s, 18 s | 98.26 | 97.67 | 99.43 | 99.33 | 34 ms |
| One machine, overloaded at 90,000/s, 18 s | 56.85 | 0.66 | 55.00 | 54.81 | 52 ms |
| Separate, 2,000/s, 8 s | 95.48 | 24.88 | 95.35 | 95.35 | 40 ms |
| Separate, 40,000/s, 8 s | 75.95 | 0.85 | 73.39 | 73.29 | 37 ms |
| **Recorded after the tuning:** separate, 2,000/s, 24 s | 99.78 | 84.96 | 99.72 | 99.47 | 21 ms |
| Separate, 20,000/s, 24 s | 99.09 | 76.94 | 99.01 | 98.80 | 23 ms |
| Separate, 40,000/s, 24 s | 95.99 | 52.90 | 96.25 | 95.78 | 44 ms |

### Two targets conflict

A stall and a failure look alike until the stall ends. Under timeouts alone, the writes of a stall's last 20 ms are still strict; a skip
gives them up. So even a rule with no memory (`threshold`) loses 0.7 to 34 points on these traces, and no fixed threshold gives both
"within 0.5 points" and "within 25 ms" on noisy machines. The strict receipts won, because waiting costs no write more than its timeout.

The grace period is therefore a high order statistic of the recent stalls, which bounds the needless skips whatever the noise. Options, on the
whole 8 s trace at 40,000/s whose `timeout` share is 93.01%:

| Grace period | Strict | Median time to skip a failure |
|---|---|---|
| None (`threshold`) | 75.81 | |
| Second longest time late in 10 s | 91.70 | 27 ms |
| Twice that | 92.19 | 41 ms |
| Longest time late | 92.39 | 28 ms |
| Second highest excess over the timeout | 91.56 | 23 ms |
| **1.5 times that** | 92.18 | 29 ms |
| Highest excess | 92.37 | 25 ms |

The excess beats the duration, because a replica on a real network is often 2 ms late for 30 ms. The highest excess is best here, but one
stall of 60 ms then doubles the time to skip a failure on an otherwise quiet machine (43 against 29 ms at 40,000/s). What remains of the loss in this
table is the first 2 s, in which the history is empty.

Letting the writes that already wait keep their timeouts, and skipping only for new ones, would halve the loss per skip by calculation. It
needs a lane that answers out of order and costs 1,800 timeouts per failure at 90,000/s, so it was not built.

### Wrong guesses

- **The trend rule fired on a healthy cluster.** When the load started, every latency doubled, and the slowest replica's distance from the
  median rose twice in a row. Within 30 s of an earlier fault, that was a 13 s hold: 0.4% strict, where the replay of the same 8 s gave 92%.
  The offset is now taken against twice the median, and a prediction earns 1 s, once in 30 s. No trace had shown this, because all began under load.
- **Ending lateness whenever the majority is slow too** made a common stall look like a recovery. **Never ending it** kept a replica skipped for
  good in a cluster whose majority is beyond the timeout. A skip now outlasts a common stall of up to 250 ms.
- **Half of the first writes after a switchover were degraded, and the monitor was the suspect.** The replicas that learned of the epoch before the leader
  subscribed again only 50 ms later. They now repeat after 3 ms.

### Costs

- A failure is skipped after 22 ms instead of 16, and after up to 125 ms on the noisiest machines.
- A latency that rises from 0 to 40 ms in 300 ms causes 20 ms of timeouts; the old rule predicted it. Ramps of 3 and 30 s still cause none.
- A replica that is late for a quarter of the time (2% of frames lost) is no longer held. Its writes time out, and three quarters stay strict.
- The first fault of a swinging replica ends in a restore, so there are 3 transitions in the first minute instead of 1.

An update of six scopes takes 1.4 µs, against 1.5.

### Tests of the old rule that no longer hold

| Old assertion | Now | Why |
|---|---|---|
| A paused replica is degraded in under 20 ms | 25 ms | A skip before the timeout degrades writes that timeouts alone leave strict. The targets are "within 0.5 points of `timeout`" and "within 25 ms" |
| Fewer timeouts than `threshold` on every held-out trace | On three of five | The other two are short stalls, which the same two targets say to wait for |
| A replica that is 2 ms beyond the timeout, after common stalls, is degraded within 61 ms | 140 ms | The grace period follows the stalls, for the first of those targets |
| A ramp to 40 ms in 300 ms causes no timeout | Under 25 ms of timeouts | No target forbids predicting it, so this is a loss. A trend over 50 ms windows was not tried under the new rule; one over 400 ms windows had already fired on a healthy cluster |

## Nineteen more traces

One set of separate machines at 90,000 writes/s, with 0 to 4 cores of steal on a replica, 12 to 60 s each. No parameter was chosen on them.

| Strict under `timeout` | Traces | Loss under `predictive`, points | Median time to skip an added failure |
|---|---|---|---|
| 97% or more | 7 | 0.08 to 0.51 | 18 to 53 ms |
| 52 to 96% | 8 | 0.13 to 0.88 | 24 to 93 ms |
| 3 to 22% | 4 | 3 to 21: the replica is held | Mostly skipped already |

A skip costs about 15 ms of strict receipts if the replica was only stalled, so half a point allows one needless skip in 3 s. The grace period already spends that, and a token bucket or another order statistic could
only move the loss between the two targets. So the rule stayed. The model without a database had 96.7% on that set in a noisy minute, so the stalls are the machines'.

On an idle cluster, a replica with 4 cores of steal earned the hold for a rising latency about every 35 s, for 1.3 s. Four probes a window are too few for a trend.

## A stall is a gap in the confirmations

The conflict above was partly a wrong signal. The rule compared the *age of the oldest entry* with the timeout. On a loaded replica that age is already 10 to 15 ms, so a
queue of 10 ms looked like a failure, cost a skip, and lengthened the grace period. But such a replica keeps confirming, and a failed one does not.
A stall is now the time for which a late replica has confirmed nothing, or has been late.

Points lost against `timeout`, and the median ms to skip 24 added failures. The first two traces are those of the tests. The others are 40 s each of nine nodes on four
cores of a busy machine. The options were chosen on these traces; the nineteen above were not kept.

| Trace; strict under `timeout` | Age (before) | Age, with a budget | Gap, with a budget | **Gap** | Gap, no adaptive grace |
|---|---|---|---|---|---|
| One machine, 40,000/s; 98.3% | 0.16; 31 | 0.14; 39 | 0.01; 21 | 0.01; 21 | 0.07; 21 |
| Separate, 20,000/s; 99.1% | 0.19; 21 | 0.25; 20 | 0.00; 21 | 0.00; 21 | 0.00; 19 |
| 2,000/s; 99.9% | 0.03; 22 | 0.09; 23 | 0.03; 23 | 0.03; 21 | 0.11; 22 |
| 8,000/s; 98.2% | 0.27; 22 | 0.10; 24 | 0.07; 22 | 0.28; 22 | 0.99; 22 |
| 100/s; 95.5% | 0.26; 52 | 0.16; 98 | 0.16; 96 | 0.26; 52 | 1.13; 30 |
| 14,000/s; 71.4% | 0.31; 84 | 0.30; 60 | 0.34; 55 | 0.27; 75 | 4.52; 23 |
| 20,000/s; 53.1% | 0.00; 108 | 0.04; 72 | 0.06; 60 | 0.00; 103 | 4.66; 21 |

The budget let needless skips cost 0.4% of the time, and raised the grace period with its debt. It was better on two traces and worse on one, so the order statistic stayed.
Where whole processes stop for longer than the timeout, as in the last three rows, the two targets still conflict, and the strict receipts still win.
The price of the gap: a replica that falls behind while it confirms, as behind a narrow link, is skipped one timeout later.

## A trend window counts frames

A replica whose latency was uniform from 8 to 20 ms was held for 26 s of 10 idle minutes, and for 22 s at 20 writes/s. The lowest of four to eight samples is noise.
A window is now 300 frames instead of 400 ms, and both are 0 s. At a low rate a ramp is therefore predicted late or not at all, and is skipped like any late replica.

## On a quiet machine

`tools/flowcontrol/run-monitor.sh` at 603113d: 32 vCPUs, one disk, 8,000 connections through four routers, and a new cluster for each run. No run had an error, an election or a needless hold.

| Strict receipts in alternated runs of 30 s, % | `timeout` | `predictive` |
|---|---|---|
| 2,000 writes/s | 99.998, 100, 100 | 100, 100, 100 |
| 40,000/s | 100, 100, 100 | 100, 99.86, 100 |
| 90,000/s | 100, 99.77, 97.63 | 100, 99.95, 99.52 |
| 40,000/s, with another replica paused for 20 to 100 ms each second | 95.45, 95.51, 95.54 | 95.37, 95.30, 95.27 |

The cause of the runs below 99.9% was not traced.

| Fault of one replica at 90,000/s | Skipped after, ms | Timeouts | Catch-up, s |
|---|---|---|---|
| Pause | 29.9, 21.1, 24.7 | 1,177, 349, 398 | 1.1 to 1.2 |
| Kill | 23.2, 22.5, 21.8 | 235, 335, 373 | 1.9 |
| 50 ms of link delay | 19.9, 21.9, 22.9 | 449, 401, 383 | 0.1 |
| A link of 1 MB/s | 25.9, 25.0, 28.5 | 596, 501, 377 | 1.1 |
| 50 ms of disk delay | 31.2, 71.1, 48.5 | 584, 507, 314 | 0.1 |

The times run from the request for the fault, so the last row includes up to 100 ms until the node reads it. Each run was strict 1.0 s after its catch-up.

40 s of swinging lag at 40,000/s gave 4 transitions each time, and strict receipts 11.7, 7.6 and 8.1 s after that period. Two runs of 10 minutes on four shared cores, at 1,000 and 400 writes/s,
had at most 4 and 1 in a minute, and took 13.0 and 6.9 s. The first had one leader change, whose log was not kept; it preceded a [correction of the CPU wait](leader-placement.md#threads-that-exit).
