# One invariant for resubmission

## Problem

`losses --resubmit` had wrong answers in three rounds: [F21](bugs/f21-resubmit-after-final-outcome.md), [F22](bugs/f22-resubmit-wrong-rows.md) and [F902](bugs/f902-resubmission-repeats-a-committed-request.md) begin those lists.
Its only random test ran against a model of the cluster, without expiry, indexes, fences, lagging nodes or gateways. Each bug of the third round needed one of those.

## The invariant

A resubmission gives the rows that the original order would have given, except that it never replaces a newer write, and never commits a request that has committed or has had a final error.

Two rules follow that the code had not kept. An expiry is nobody's write, so it follows the lost writes ([F905](bugs/f905-resubmission-after-an-expiry.md)).
And a skip needs one of those causes, since a later write makes it permanent. Any other obstacle stops the run ([F904](bugs/f904-resubmission-reorders-a-unique-value.md), [F1052](bugs/f1052-lagging-node-skips-a-write.md)).

## Running it in the simulator

| Option | Verdict |
|---|---|
| Rewrite the resubmission as a state machine | Rejected: a rewrite of the code under test, for an operator's command |
| Run it only on the healed cluster | Rejected: most of its bugs need a concurrent write, fault or run |
| **Run the production code as a coroutine** | Chosen. Its sleeps, goroutines and random number come from a `Scheduler`. The simulator runs its concurrent reads one after the other, in random order |

The oracle reads from a resubmission's entry only which write it repeats. It evaluates the client's own operations in the original order, and compares values and the presence of a `TTL`.
For each skip it takes the stated reason as a hint, and searches the states between the run's earlier and later writes for that cause. Without that half, a resubmission that skips everything would pass.

The oracle excuses a skip for two limits that the runbook states: an `IFVERSION` on the unknown result of a lost `PATCH` or `ADD`, and an expired value that is not kept. It excuses [F1055](bugs/f1055-put-skipped-after-adds-out-of-order.md) only before cluster version 6.
As after a merge, a final error for a second request under a missing write's ID does not keep the first from being resubmitted. The oracle accepts that only if the second precedes the list.

My first workload lost 821 listed writes in 200 seeds, but committed only 228, because the clients soon overwrote their few keys. They now often move to other keys at a loss, which gave 1,216 of 2,489 in 500 seeds.
