# F780: an added node entered the rules while it was far behind

It caused refusals, and no loss. 0.4.0 has the same rule.

**Found by** timing a rebuild: `node add` of a second data node under load refused every write from the end of the copy until that node had caught up, in six of six runs.

**Cause.** An added node entered the rules once it held the log as it stood when the leader first heard it. That is all that safety needs, but the copy comes after that moment, and so does everything that is written during it.
From then on `MAJORITY CLUSTER` of two nodes, and `ALL CLUSTER` of any number, waited for a node that lagged by the copy's duration.

**Fix.** The leader also requires an added node to lag by at most 500 ms, which is its limit for a live replica. A node that cannot keep up stays `joining`, and can be removed.
A rebuilt member keeps the old rule: the rules already name it, so counting it early can only help.

| Rejected option | Why |
|---|---|
| Rounds, each up to the log's end at its start, until one is short, as in Raft's dissertation | The leader already measures the lag, which is what a round's length estimates |

**Test.** `TestAddedNodeEntersNoRuleWhileItLags` in the simulator.

## Review

A model that did not write the fix ran it on real processes on four shared cores, with 100,000 rows and 3,000 writes a second for 20 s. No write failed, and the replicas were identical. Each time is from one run.

| Change | Scope | Time until the rules counted the node |
|---|---|---|
| A second data node, from a checkpoint | `majority` | 0.5 s |
| A fourth data node | `all` | 3.0 s |
| A fourth that runs 0.4.0, as do the two replicas | `all` | 0.7 s |
| A read replica's promotion | `all` | 0.1 s |

**The price is a limit on distance,** because the lag includes the round trip. Under 2,000 writes a second, a promotion ended at a round trip of 400 ms, and not within 17 s at 600 ms. On an idle cluster, whose frames are 100 ms apart, it ended at 700 ms and not at 1 s.
Such a voter would always be `catching_up`, so the limit stays, and [the manual](../../docs/operations/maintenance.md#membership) states it.

The other cases were checked by reading only:

- **A new leader** has the frames' times from earlier epochs. Where it lacks them, the lag is a lower bound, which errs toward the old rule.
- **A stepped clock** raises the lag only until the node has the frames from before a forward step. After a backward step the lag reads as about 0.
- **A slow scope** does not delay the node, because a voter gets uncommitted frames and no read replica feeds it.
- **A failover** treats the node as it does during the copy: it votes, and no log grant names it.
