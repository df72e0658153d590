# F19: a deposed leader accepted writes

**Found by** a model-written test of the known issues. [The entry on clocks](../clocks.md) had called it unavoidable.

**How it showed.** A leader with an `ASYNC` grant was frozen with its clocks, and cut off. Its successor sold a seat. The old leader resumed, still
within its lease, and acknowledged `IFABSENT` for the same seat. After the merge, `AWAIT` raised that receipt to `ALL CLUSTER`.

**Cause.** A receipt under a rule that the leader meets alone rested on the lease. One under a rule with a replica rested on that replica's clock,
which cannot see that another member's promise has ended early.

**Fix.** A write for which a table grant is open or proposed is logged only once a majority has answered a query that was sent after its arrival.
That is the round of the reads. Only its own session waits with it. Without such a grant it is logged at once: it can then commit only at the safe
index, or under a grant that the control group accepts later and in this epoch, which proves the same. A receipt above the safe index needs the round too,
which covers resends and `AWAIT`. The replicas' clocks no longer decide any receipt, and that code is gone.

| Option | Why not |
|---|---|
| Hold only the receipt | The merge takes a logged write that had no receipt. It then precedes a write that was acknowledged before it was sent |
| Ask one other node's clock | A member whose clock jumps ahead ends its promise early, and the leader's side sees nothing wrong |
| Refuse every write to a fenced table without `write_while_fenced` | Two nodes still acknowledge, and tables with that setting keep the wrong order |
| Hold the whole batch, as for a `TTL` | One table with an open grant would add a round trip to every `strict` write |

**Cost.** A write under an open table grant takes one more round trip to a majority, without a sync. In the simulator, with 30 ms between the groups,
the slowest `group_strict` write took 33.9 ms instead of under 7.5. So a local rule no longer avoids the distance between groups, only their disks and their
bandwidth. `trust_clocks` keeps the earlier latency. A leader that is cut off accepts no write for the rest of its lease. No format changed.
Throughput on real machines was not measured.

**Tests.** `TestDeposedLeaderWithStoppedClocksLogsNoWriteUnderATableGrant` and the others of `internal/verify/sim/cases_confirmation_test.go` have a stopped clock, a member that is cut off with the leader, a write without a receipt, and clocks that jump.
The oracle's and the history checker's excuses for late writes are deleted. Tests that got a sole copy by cutting the leader off now use `quorate fault stall-log`.
