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
