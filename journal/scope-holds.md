# When to hold a scope degraded

The first design had one hold for each step. [The second](#the-second-design-a-hold-for-each-replica) returned it to the replicas. [The third](#the-third-design-a-limit-for-the-scope), which is in use, limits the scope and leaves short stalls to skips.

## Problem

The monitor had four layers of holds, all for one replica: 1 s after a fault, 13 s after a repeated one, 13 s after long stalls that a test of significance confined to few replicas, and a limit on each replica's episodes in a minute.
Each layer had been added for one reported pattern, and the guide could not explain them. They failed in both directions ([F313](bugs/f313-scope-flaps-under-loss.md), [F170](bugs/f170-several-replicas-flap.md)):

- With 1% packet loss on all nodes the default scope changed 44 times a minute, because no single replica was to blame. The target is 4.
- Two pauses of 150 ms on one replica cost 13 s of strict receipts. The target is 2 s.

A client sees the transitions of a scope, whichever replica causes them. So the limit belongs to the step.

## The first design

A fault was one replica's lateness for a third of the time, or stalls of any replicas beyond 0.2 s plus 2% of the time. It held the step for 1, 13 and then 30 s. The grace period and the prediction of a rising latency are [unchanged](degrade-policy.md).
The commit "Limit a scope's flapping per step instead of per replica" removed the former rule.

## Replays

The traces are from nine nodes on four cores at 1,500 writes/s, under the former rule, with the fault proxy's faults. The machine was shared, so each row has its steal. No parameter was chosen on them.
Each cell has the strict receipts in percent, and the most transitions in a minute.

| Trace | Steal, % | Timeouts alone | Former rule | One hold |
|---|---|---|---|---|
| No fault, 19 s | 5 | 99.0; 0 | 98.7; 0 | 98.7; 0 |
| No fault, 24 s | 41 | 50.2; 7 | 50.0; 7 | 50.0; 7 |
| Two pauses of 150 ms, 3 s apart, 24 s | 9 | 96.4; 4 | **45.5**; 4 | 95.9; 4 |
| 1% loss on all nodes, 94 s | 3 | 37.5; 48 | 23.8; **26** | 4.3; 1 |
| 1% loss on one replica, 74 s | 11 | 86.5; 38 | 18.7; 1 | 23.0; 3 |
| 30 ms of delay for 2 s in every 5, 44 s | 35 | 33.0; 7 | 11.0; 1 | 11.0; 1 |
| Half of the needed bandwidth for 2 s in every 5, 64 s | 0 | 60.3; 25 | 10.0; 3 | 10.0; 3 |
| 60 ms of delay that moves among six replicas, 64 s | 14 | 53.0; 28 | 9.8; 1 | 7.4; 1 |

Synthetic traces of five nodes, 10 minutes each. The first five are `heldOutTraces`.

| Trace | Timeouts alone | Former rule | One hold |
|---|---|---|---|
| Log-normal stalls of any node | 99.8; 2 | 99.7; 2 | 99.7; 2 |
| Pareto outages | 98.8; 4 | 91.1; 6 | 97.1; 6 |
| Random walk | 64.7; 13 | 45.9; 6 | 48.6; 6 |
| Sawtooth | 22.3; 20 | 0.9; 3 | 0.9; 3 |
| Two replicas at random | 71.5; 21 | 1.4; 5 | 0.6; 3 |
| Three of four replicas stall in turn, 450 ms every 6 s (F170) | 92.9; 21 | 92.5; 21 | 2.2; 3 |
| A random node stalls for 150 to 300 ms, on average every 2 s | 90.3; 52 | 89.3; 58 | 0.3; 1 |
| The same every 10 s | 97.9; 18 | 97.7; 18 | **20.6; 7** |
| The same every 30 s | 99.3; 8 | 99.2; 9 | **80.7; 9** |
| The same every 60 s | 99.6; 6 | 99.5; 6 | 96.7; 5 |

## Real processes

On the same nine nodes, the two pauses cost 1.3 s of strict receipts, at 0% steal. 1% loss on all nodes for 70 s caused one degrade and one restore, at 13% steal.

Three nodes and one router on four shared cores took 5,000 writes/s while one replica had each of six faults for 2 s, twice each. No run had an error.

| Fault | Worst 1 s p99, ms | p99 of the fault's first 100 ms |
|---|---|---|
| Pause | 80, 18 | 35, 24 |
| Kill | 22, 19 | 25, 27 |
| 50 ms of link delay | 22, 15 | 22, 24 |
| 50 ms of disk delay | 23, 19 | 23, 23 |
| A link of 200 KB/s | 22, 21 | 24, 24 |
| 30 ms of delay in every other second | 17, 22 | 23, 24 |

The window of 80 ms began a second before its fault, in the cluster's first run, at 7% steal. Each run used its own scope text, because a hold from the previous run would have hidden the fault's timeouts.
These faults were not measured at 90,000 writes/s under this rule.

## What it costs

**The last five rows are the price.** A degrade cannot be prevented, so the only way to fewer transitions is to withhold strict receipts that were available. Stalls of 0.2 s every 10 to 30 s are the worst case:
they lose most, and still exceed four transitions in some minute, because the first degrades after each quiet half minute are free. The allowance keeps stalls that cost under 2% of the time, and all stalls under 0.1 s, from being faults.

Two more cases became worse. A single stall of over 0.2 s now costs 1 s more. And stalls that exceed the timeout by 150 ms every 2 s cause five transitions before the hold instead of three, since their first two look like the isolated pauses.

## Options

| Option | Result |
|---|---|
| Each restore waits until a minute after the start of the previous degrade | Not built. It is the only rule that never exceeds four. But any two faults then cost up to a minute, and lag that keeps swinging is restored twice a minute only to fail again |
| A hold of twelve times the recent late time | Not built. By calculation a stall of 0.4 s every 15 s keeps flapping 8 times a minute |
| Holds of 1, 13 and 30 s without a fault | Stalls every 10 s left 5.4% strict. A node that failed every 18 s was held without a break, so leadership never returned to its group, which failed a simulator test |
| **1 s, 13 s, and then 13 s with a degrade of at least 30 s** | The same limit on transitions, and 20.6% on that trace. Long trouble ends 13 s after its last fault, as before |
| Counting long stalls while the later steps time out too | An overloaded cluster was held for 69 of 75 s, with no transition to prevent. They do not count |
| Naming the replica of the last fault as the cause | 104 events a minute under moving stalls. The cause now stays while that replica's own faults would keep the hold |

I expected the loss trace to need a count of all replicas' short stalls together. It does not: once any replica has had a fault, the faults of the others renew the hold. Replays from eight starting points had 1 to 3 transitions.
Such a count would also have taken every strict receipt from the second row of the first table.

## The second design: a hold for each replica

**The price was too high.** Stalls every 10 s left 21% of the receipts strict ([F584](bugs/f584-rare-stalls-hold-a-scope.md)), and the main job on separate machines 3%, where timeouts alone left 39% ([F655](bugs/f655-busy-replica-holds-a-scope.md)).
A user reads receipts, and a transition costs that user nothing but 20 ms of timeouts. So where the targets conflict, the strict receipts now win.

Each cell has the strict receipts in percent, and the most transitions in a minute. Synthetic traces have nine nodes and last 20 minutes. Their stalls take 150 to 300 ms and come at exponential intervals, unless a row says otherwise.
The parameters were chosen on these traces, so this is no independent evaluation. "Four holds" is the rule of 0.4.0.

| Trace | Timeouts alone | Four holds | One hold for the step | **A hold for each replica** |
|---|---|---|---|---|
| Recorded: separate machines, one late for up to 46% of the time; 20 s, repeated | 65.9; 19 | | 38.5; 19 | 65.8; 19 |
| Recorded: the same, one late for up to 90% in episodes; 18 s, repeated | 45.1; 25 | | 7.0; 7 | 42.8; 25 |
| Recorded: 1% loss on all nodes | 36.8; 33 | 21.9; 15 | 8.1; 1 | 9.3; 3 |
| A random node stalls every 30 s | 99.2; 8 | 99.2; 8 | 91.9; 8 | 99.1; 8 |
| Every 10 s | 97.8; 26 | 97.6; 24 | 30.3; 9 | 95.6; 24 |
| Every 5 s | 95.7; 33 | 95.3; 33 | 9.5; 7 | 81.3; 28 |
| Every 2 s | 90.8; 62 | 89.9; 62 | 0.7; 3 | **30.3; 38** |
| Every second | 81.8; 84 | 80.2; 84 | 0.3; 3 | 0.4; 2 |
| Every 10 s, half of them on one node | 97.8; 26 | 92.0; 24 | 30.3; 9 | 96.4; 24 |
| Every 20 s, for 150 to 600 ms | 98.2; 12 | 98.0; 14 | 56.0; 9 | 94.2; 14 |
| One node, 300 ms in every 2 s | 86.2; 61 | 3.9; 3 | 3.1; 3 | 4.5; 5 |
| Three of four replicas in turn, 450 ms in every 6 s | 92.8; 21 | 92.3; 21 | 2.5; 3 | 10.1; 13, then none |

A third trace of separate machines, of 48 s, was recorded after the parameters were chosen. It has 35.9% strict receipts, against 36.2% under timeouts alone.
Four other seeds of the stalls every 10 s gave 96.3 to 97.8%, with a mean of 97.0. With the stalls exactly 10 s apart there is no hold.
Of the 2.3 points that the second row loses, 1.6 remain once the monitor has measured the noise.

Nine real processes on four shared cores took 1,500 writes/s. The runs are single ones.

| Fault | Steal, % | Result |
|---|---|---|
| Two pauses of 150 ms | 0 | 0.3 s of degraded receipts |
| 1% loss on all nodes for 60 s | 0; 49 | One transition in each run |
| 1% loss on one replica for 60 s | 0 | **5 transitions**, and 46% strict. Its stalls took only 3% of the time, and timeouts alone give 97% with 14 transitions |
| The same | 23 | **20 transitions**, and 51% strict. The other replicas were noisy, so it earned no hold |

### What each part gains

| Part | Without it | With it |
|---|---|---|
| Larger allowances, under one hold for the step | 30.3% with stalls every 10 s | 97.3% |
| A hold for each replica | 79.5% with stalls of up to 600 ms | 94.4% |
| Lateness is a fault above 60% of the time, not 33% | 59.8% on a minute of the first recorded trace | 65.8% |
| No hold while the other replicas are noisy | 37.2% on one copy of the second | 42.8% on five |
| The shared allowance | 50 transitions a minute with a stall every second, and 5 under recorded loss | 9 and 3 |

### Where the targets conflict

**Packet loss and moving stalls are the same thing at different rates.** A retransmission timeout is a stall of 200 ms on a random replica. One rate must separate "hold" from "leave", and near it a scope has the worst of both, as in the bold cell.
The first minute of loss has at most four transitions only if its first two or three stalls earn a hold, and rare stalls sometimes come as close together. Strict receipts in percent, by the mean interval of the stalls:

| Shared allowance | 10 s, mean of four seeds | 5 s | 2 s | 1 s | Transitions under recorded loss |
|---|---|---|---|---|---|
| None | 97.7 | 94.8 | 74.9 | 21.7 | 5 |
| 0.6 s plus 10% | 97.7 | 94.4 | 38.8 | 1.0 | 5 |
| 0.4 s plus 20% | 97.4 | 93.7 | 54.6 | 1.8 | 5 |
| **0.4 s plus 10%** | 97.0 | 92.0 | 21.9 | 0.5 | 3 |

**A swinging replica and a noisy machine are the same too.** In the second recorded trace, one replica is late for 60 to 90% of several seconds, recovers, and is late again 10 s later. Only the rest of the cluster tells the two apart.
So a noisy cluster flaps as it does under timeouts alone: 1% loss on nine nodes that lacked CPU had 7 transitions in a minute, against 3 without that exception and 13 under timeouts.

### Options that lost

| Option | Result |
|---|---|
| Only a shared allowance | 0.3 s plus 10% left 95.4% with stalls every 10 s, and one replica that stalls for 150 ms in every 1.2 s flapped 33 times a minute |
| A replica's stalls count only beyond those of the others, as in 0.4.0 | 89.9% with stalls every 2 s, but 77 transitions a minute with one every second |
| Only unbroken lateness is a fault | A replica that is late for three quarters of the time caused 14 transitions a minute |
| Any replica's stall or fault renews a hold | The same 5 transitions under recorded loss, and under 2 points of difference with nine nodes |
| 30 s from the previous restore, not from the degrade | Up to 7 transitions a minute from one replica |

### Tests that stated the choice

These limits were looser than the earlier ones. [A later check](checks-0.5.0-monitor.md) changed the first hold, restored three of them, and made the others expected failures.

| Test | Limit | Why |
|---|---|---|
| 300 ms in every 2 s on one replica | 5 transitions, before 4 | A hold at the first stall is F584. One of 13 s at the second costs over a point with stalls every 10 s, by calculation |
| A retransmission every second | 7 transitions, all in the first 15 s; before 4 | The first table of this section |
| Several replicas in turn | None after each has had three stalls; before 4 in all. Four replicas with one stall in 40 s each are left out | A shared hold costs 15 points on random stalls of that length |
| The advice for a stall of 500 ms | The same tolerance | Its replica is now 1 ms slower than the others. It tied with the majority at random, in 8 frames of one run and 3 of the next |
| Two distant stalls of 400 ms | 1 s of hold each, unlike in 0.4.0 | Unchanged. That hold joins the first stalls of packet loss |
| A pause after three faults | 30 s after the restore, not 20 s as in 0.4.0 | Unchanged. The last of the options above |

## The third design: a limit for the scope

The second design had three regressions against 0.4.0: [F730](bugs/f730-stalls-exceed-four-transitions.md), [F731](bugs/f731-frequent-stalls-hold-a-scope.md) and [F732](bugs/f732-third-hold-is-too-long.md). [The guide](../docs/guide/scopes.md#the-monitor) states the rule that replaced it.

**There are two counts, and only one can be limited for free.** A stall of 0.2 s degrades its writes under every policy. The count from the receipts, which all tables above use, can therefore fall only if strict receipts are withheld.
The scope's count, of its events, can be limited by construction. So a short stall is now only skipped, a fault is a transition of the scope, and no restore may be the fifth in a minute.
That changed what is listed: a skip is an event after 0.35 s, or after 1 s on noisy machines, instead of after 0.25 s. The count from the receipts is unchanged, and so are the tests' limits on it.

**Both earlier designs misjudged the rate of stalls.** Their leaky buckets forgot the time without stalls, so two or three stalls that came close together by chance were a fault, at any mean rate. The budget now saves up to 10 s of its percentage.
A series starts without savings, so the second or third stall of real packet loss still earns a hold.

Each cell has the strict receipts in percent, and the most transitions in a minute: first in the receipts, then of the scope. Synthetic rows have five nodes, and three seeds of 10 minutes: the mean share and the highest counts.
Their stalls come at exponential intervals unless a row says "exactly". The first five rows are repeated to 90 s. The parameters were chosen on these traces, except the two that are marked and the last five.

| Trace | Timeouts alone | 0.4.0 | Second design | **In use** |
|---|---|---|---|---|
| Recorded: one machine | 98.3; 8 | 98.3; 8; 0 | 98.3; 8; 0 | 98.3; 8; 0 |
| Recorded: separate machines | 99.1; 0 | 99.1; 0; 0 | 99.1; 0; 0 | 99.1; 0; 0 |
| Recorded: a busy replica | 65.9; 19 | 29.5; 13; 5 | 65.8; 19; 0 | 65.8; 19; 0 |
| Recorded: noisy machines | 45.1; 25 | 7.0; 7; 3 | 42.8; 25; 14 | 43.9; 25; 2 |
| Recorded: 1% loss on all nodes | 36.8; 50 | 15.9; 15; 31 | 5.3; 3; 1 | **5.3**; 3; 1 |
| Recorded afterwards: 1% loss on one replica, 60 s | 95.3; 16 | 37.6; 7; 3 | 90.8; 17; 3 | 94.9; 18; 0 |
| Recorded afterwards: the same | 89.4; 30 | 20.2; 5; 1 | 17.5; 3; 3 | **17.5**; 3; 3 |
| A random node stalls for 150 to 300 ms every 30 s | 99.3; 12 | 97.9; 12; 8 | 99.1; 12; 8 | 99.2; 12; 2 |
| Every 10 s | 98.0; 22 | 96.5; 22; 8 | 96.8; 22; 10 | 97.7; 22; 2 |
| Every 5 s | 96.0; 34 | 94.3; 30; 8 | 83.0; 30; 12 | 95.2; 38; 2 |
| Every 3 s | 93.3; 48 | 92.0; 49; 8 | 39.5; 31; 13 | 88.7; 49; 5 |
| Every 2 s | 90.2; 66 | 89.3; 64; 10 | 13.6; 29; 12 | 80.3; 60; 5 |
| Exactly every 2 s (F731) | 89.9; 61 | 88.2; 61; 2 | 12.7; 42; 14 | 88.8; 61; 0 |
| Every second | 81.7; 84 | 80.0; 84; 8 | 1.2; 7; 7 | 0.6; 7; 3 |
| Every 0.5 s | 66.6; 96 | 62.2; 96; 18 | 0.4; 3; 3 | 0.4; 3; 3 |
| One replica stalls for 200 to 250 ms every 7 s (F730) | 97.0; 30 | 28.1; 10; 4 | 59.4; 21; 7 | 94.3; 28; 4 |
| Every 4 s | 94.9; 40 | 8.3; 8; 4 | 25.4; 21; 6 | **55.2; 32**; 5 |
| Every 2 s | 90.4; 64 | 1.0; 5; 2 | 2.9; 7; 5 | 2.6; 9; 3 |
| Every second | 82.4; 90 | 0.6; 5; 1 | 0.6; 5; 3 | 0.6; 5; 3 |
| One replica, 300 ms exactly every 2 s | 86.0; 61 | 0.6; 3; 3 | 0.6; 3; 3 | 0.6; 3; 1 |
| A random node, 150 to 600 ms every 20 s | 98.3; 18 | 96.8; 18; 15 | 95.0; 18; 16 | **82.7**; 13; 5 |
| Four replicas in turn, 450 ms exactly every 10 s (F730) | 95.7; 13 | 95.5; 13; 13 | 95.5; 13; 13 | **1.9**; 3; 3 |
| Four replicas in turn, 2 s exactly every 15 s | 86.8; 9 | 80.1; 9; 9 | 80.1; 9; 9 | **4.3**; 5; 5 |
| Square wave | 49.6; 17 | 1.0; 3; 3 | 1.0; 3; 3 | 1.0; 3; 3 |
| Log-normal stalls | 99.8; 4 | 99.7; 4; 2 | 99.7; 4; 2 | 99.7; 4; 0 |
| Pareto outages | 97.0; 10 | 83.0; 9; 5 | 96.2; 10; 6 | 96.2; 10; 4 |
| Random walk | 36.9; 13 | 24.2; 6; 9 | 24.0; 11; 9 | 23.1; 8; 5 |
| Sawtooth | 21.2; 23 | 0.7; 3; 3 | 0.7; 3; 3 | 0.7; 3; 3 |
| Two replicas at random | 71.0; 22 | 1.3; 5; 5 | 1.2; 5; 5 | 0.9; 3; 3 |

**The bold cells are the price.** Faults of different replicas, more than twice a minute, now keep a scope degraded, which is what a limit for the scope means. [F830](bugs/f830-limit-holds-a-scope-too-long.md) later raised the 4.3 to 34. The zone with the worst of both has moved to one replica that stalls for about 5% of the time.
An update of six scopes takes 2.4 to 2.8 µs, against 1.9 to 2.3, in two alternated runs.

**The guide's rows after F830.** They were replayed with the helpers of `trace_test.go`: a frame every 5 ms, 10 minutes, and `rand.NewPCG(seed, 2)` for seeds 1 to 3. The script of the table above was not kept, so its random stalls differ from these.
The differences are within the spread of the seeds, except in the last row.

| Trace | Strict receipts of each seed, % | Timeouts alone | Most transitions in the receipts; of the scope |
|---|---|---|---|
| One replica, 200 to 250 ms, every 7 s | 96.7, 92.0, 91.1 | 97.3 | 24; 5 |
| Every 4 s | 60.6, 55.2, 47.0 | 95.1 | 30; 5 |
| Every second | 0.4, 0.5, 0.6 | 81.2 | 5; 3 |
| A random node, 150 to 300 ms, exactly every 2 s | 88.4, 88.7, 88.7 | 89.8 | 61; 2 |
| Four replicas in turn, 450 ms exactly every 10 s | 1.9 | 95.7 | 3; 3 |
| Four replicas in turn, 2 s exactly every 15 s | 34.2 | 86.8 | 5; 5 |

### Real processes

Nine nodes on three saturated cores took 1,500 writes/s, with a new cluster for each run. The strict share includes about 4 s without the fault. No run had an error.

| Fault | Steal, % | Strict receipts, % | Transitions in the receipts | Of the scope |
|---|---|---|---|---|
| 1% loss on all nodes for 60 s | 2 | 9 | 1 | 1 |
| 1% loss on one replica for 60 s, three runs | 0; 0; 4 | 95; 58; 20 | 18; 14; 3 | 0; 4; 3 |
| Two pauses of 150 ms, 3 s apart | 0 | 528 degraded receipts, or 0.35 s | 4 | 0 |
| 50 ms of delay on one replica, six times in 37 s, at 1,000 writes/s | 0 | 27; strict again 13 s after the last | 4 | 4 |
| A pause, and a kill, of 4 s | 1; 1 | Degraded for 5.3 and 5.5 s | 2; 2 | 2; 2 |

The proxy's loss on one replica costs 5 to 11% of the receipts under timeouts alone, so it lies on both sides of the replica's 6%.

Those cores could not show a worst window of 25 ms, so three nodes and a router took 3,000 writes/s, with six pauses and six kills of 3 s for each build, alternated, at 0 to 5% steal.
The worst 1 s p99 had a median of 22.5 ms and a range of 16 to 28, with one run of 52 whose window began 2 s after the kill. The second design had 19.7 ms, and 16 to 26.
The difference was not traced: the code that skips a failed replica is unchanged, and its replays give the same times. Two first runs without a router had 79 and 32 ms, and 0.4.0 had 63 and 16.

3,000 simulator seeds from 1100000000 passed.

### What each part gains

| Part | Without it | With it |
|---|---|---|
| Savings of 10 s | 9.7% with random stalls every 2 s, and 63.3% with one replica's every 7 s | 80.2% and 96.4%. 5 s gave 60.5% in the first, and 15 s the same as 10 |
| Half of the percentages during a hold | 41 transitions in the receipts with a stall every second | 7, and it costs 4.6 points with one every 2 s. No savings during a hold gave 22 |
| A series ends after 30 s, not 15 s | 85.8% with one replica's stalls every 7 s | 96.4% |

Those figures are from intermediate versions.

### Options that lost

| Option | Result |
|---|---|
| No hold for short stalls at all | Not built. By the first column, it keeps every strict receipt, and leaves 50 transitions a minute in the receipts under packet loss, and 61 with one replica's stall every 2 s. That only renames F313 and F71 |
| Each restore waits for a minute after the previous degrade | Not built. It never exceeds four, but any two faults then cost up to a minute |
| 10% for a replica and 20% for all | 5 transitions under the recorded loss, and 72 with a stall every second |
| 7 or 8% for a replica | 82 to 92% with its stalls every 4 s, but 5 transitions with 150 ms in every 1.2 s, where 0.4.0 has at most 4 |
| A first hold of 3 s for all series of stalls | I expected it to remove the first 7 transitions of a stall every second. That version, in which a long stall also emptied its replica's budget, had 9 |
| 13 s only within 13 s of the previous fault, not of the end of its hold | 32% instead of 4% with four replicas in turn every 15 s, but 5 events a minute under phases of packet loss, where the test allows 4 |
