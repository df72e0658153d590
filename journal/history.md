# The cluster's history

**Problem.** The dashboard drew its chart from two polls of the leader's counters, and the leader alone held the transitions. A reload or a leader change erased both,
which is when an operator looks. The [advice](scope-advice.md) needs hours of data under several leaders too.

| Option | Why not |
|---|---|
| Prometheus only | It has no events and no advice, and the dashboard must work without it |
| Rows of a hidden table | They cannot be written while writes are refused, and would enter the log, the backups and the measurements themselves |
| The control group | Megabytes an hour in a state that is copied and synced as a whole, beside the lease. It needs a majority |
| Each leader keeps its own, and a query asks all nodes | The node that has failed holds the minutes that matter |
| **Every data node keeps a copy, by exchanging numbered records** | Chosen. Nothing waits for it, and a node that is cut off can record that |

Each process numbers its records. Every 2 s a node sends the leader, or any peer while none answers, its highest number for each origin, and both send what the other lacks.
A record can replace an earlier one with its key. So the advice of the current minute is safe on the other nodes within 4 s, and still takes one record: up to 20 KB, against
0.7 KB for a sample. The exchanges took 0.1% of a leader's CPU in one profile, without TLS. New records are appended to files every 30 s without a sync, because a rewrite of
megabytes would delay the log's syncs.

Every node derives leader changes and fences from the control state under the same IDs, and the earliest report counts.

## What failed

- One budget for all events: a client's flapping inline scope could displace every failover. Transitions now have budgets of their own.
- A leader that lost its majority left only "resigned", at the time of the recovery. It now records its reason, and each node when it is cut off.
- The monitor's lag restarts with each epoch, so a replica that was 12 s behind showed as `streaming`. The status now uses the frames' times, which every node has seen. For a
  node that the new leader has never heard there is only a lower bound: no node knows how far a peer had come.
