# One hold for each step

## Problem

The monitor had four layers of holds, all for one replica: 1 s after a fault, 13 s after a repeated one, 13 s after long stalls that a test of significance confined to few replicas, and a limit on each replica's episodes in a minute.
Each layer had been added for one reported pattern, and the guide could not explain them. They failed in both directions ([F313](bugs/f313-scope-flaps-under-loss.md), [F170](bugs/f170-several-replicas-flap.md)):

- With 1% packet loss on all nodes the default scope changed 44 times a minute, because no single replica was to blame. The target is 4.
- Two pauses of 150 ms on one replica cost 13 s of strict receipts. The target is 2 s.

A client sees the transitions of a scope, whichever replica causes them. So the limit belongs to the step.

## The rule

[The guide](../docs/guide/scopes.md#the-monitor) states it. `lateness.go` says what a fault is, and `hold.go` how long the step stays degraded after one. The grace period and the prediction of a rising latency are [unchanged](degrade-policy.md).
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
