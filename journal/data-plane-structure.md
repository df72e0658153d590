# One state machine for the data plane

## Problem

The commit path has to run unchanged in the server and in a deterministic simulator, and one core has to
sequence 250,000 writes/s, which leaves 4 µs per write.

## Options

None of these was measured; they were decided before any code ran.

| Option | Why not, or why |
|---|---|
| A goroutine per stage, joined by channels | The simulator would have to model the scheduler. The invariants that span stages (overlay eviction against prefetch, grants against receipts) would need locks. |
| A `Ready` struct of typed actions, as in etcd raft | Every disk operation needs a request type, a completion type and a handler in both hosts. There are about twenty. |
| **`Host.Run(queue, work, done)`** | Chosen. `work` is a closure that calls the blocking storage interfaces outside the machine, and `done` runs inside it. The server has one worker pool per queue. The simulator runs the two at separate seeded times, which is what exposes races between them. |

The risk of closures is that `work` reads the machine's state by mistake. The simulator cannot see that; the
race detector on real nodes does.

## Where the code departs from the first design, and why

- **No empty batches.** A commit index is published by a no-op entry. Every frame then has its own index
  range, so logs, forks, applied positions and checkpoints all end at frame boundaries, and replicas store the
  leader's bytes without decoding them. The same no-op is the idle probe and the abort record.
- **Aborted indexes are in the frame header**, outside compression. Recovery and catch-up learn what to skip
  without decompressing anything.
- **A new leader serves only after it has applied what it inherited.** The overlay then starts empty, and no
  code rebuilds it from the log. The cost is the apply backlog at failover; the control plane passes over a
  candidate with a large one when the others cover the same grants.
- **Only the holder of the fork leads.** A switchover makes its successor a holder by draining first, so no
  code copies a log between candidates.
- **Replication is a subscription.** A replica names its source in each confirmation, and any node can be a
  source. Catch-up from a peer and the relay per group are the same mechanism with different choices by the
  leader.
- **No layer trusts the transport.** Sessions and sequence numbers detect loss and reordering, so the
  transport may drop whenever a queue is full, and the simulator needs no model of TCP.
- **A merge is not resumed, it is repeated.** Versions are compared at apply and tombstones stay until the
  lift, so a second merge changes nothing.
- **Waiters are queued per scope and set of written tables**, not per scope. A table grant lists tables, so
  two writes of one scope can be met out of order.
- **A duplicate or `AWAIT` under another scope waits for the safe index.** A merge takes an orphan only for a
  grant of one of the orphan's own steps. A receipt through some other scope's grant would promise a write
  that the merge then skips.
