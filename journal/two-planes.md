# Two planes: Raft for control, primary-backup for data

## Problem

A commit scope may acknowledge a write on 2 of 9 nodes, or on the leader alone. Raft elects any node whose log is as
recent as a majority's, so six voters can elect a leader that lacks that write, and the old leader truncates it when it
returns. That breaks P1 and P5. Something must still agree on who leads.

## Options

| Option | Result |
|---|---|
| Raft on the data log | Rejected by the execution above. |
| Election quorums that intersect every commit quorum | `ANY 2` of 9 needs 8 voters and `ASYNC` needs all 9: one dead leader stops the cluster. |
| An external coordinator | The same protocol, plus a second system to deploy and secure. |
| **A small embedded Raft group that records which rules are in use (grants)** | Chosen. A failover must intersect only the rules that the leader announced, and fences only their tables if it cannot. |

The first three were rejected by argument and not built.

## How etcd raft is driven

- **Seeded elections.** The library draws its jitter from `crypto/rand`. Only the controller is ticked; followers call
  `ForgetLeader` and `Campaign` from a seeded timer, on which the witness has no jitter and so goes first.
- **The configuration is derived from `State.Members`.** An entry that may change voters travels as a Raft configuration
  change, so the library admits one at a time, but the change that is applied is the difference between the states before
  and after. A stale or repeated command is then a no-op instead of a panic in `ApplyConfChange`.
- **The log in memory runs ahead of the disk.** Only votes, vote requests and acknowledgements wait for fsync. Heartbeats,
  promises and the apply of entries that a majority has committed do not. With apply waiting for the local disk (the
  library's default), a leader with a stalled disk never learned of its successor, and its gateway kept routing to itself
  (`TestLeaderWithStalledControlDiskIsReplaced`).
- **The engine sees only durable State.** Raft allows the commit index to regress at a restart. An engine that had stored
  epoch 5 and restarted into a State at epoch 4 would treat confirmed entries as outside the history. Publishing the applied
  State instead made the State regress in 3 of 24 random-fault seeds. The price is one more fsync per command. Gateways
  route by `View.LatestState`, which does not wait.
- **No log on disk.** State is a few kilobytes and changes rarely, so each write stores the applied State and the few entries
  after it. There is no replay and no compaction on disk. The cost is one JSON encoding per change, which grows with the
  catalog; the catalog limits bound it.
- **Relays.** With only the link between the write leader and the controller cut, both keep their majorities and neither is
  replaced, yet the leader can no longer open a grant. A member therefore sends a copy through a third member while the direct
  link is in doubt. Without relays, `TestLeaderKeepsLease` fails in that case. Votes are never relayed.
- **Commands take effect once.** Each member submits one operator command at a time, and the replicated state keeps its last
  result, so a repeat is recognized even across a snapshot.

## Bugs that the simulator found

- **Two leaderships in one Raft term** (1 seed in 12,000). Vote requests were meant to wait for the candidate's term to be
  durable, but the library emits them before the write that holds the term, so nothing was pending yet and they left at once. A
  node with a stalled disk won on two other votes, replicated entries, restarted without the term, and won it again from the
  same voter. One follower then had different entries at the same index and term, and its State diverged. The control package's
  own 10,000 seeds had missed it: their disks were slow but never stalled. `TestCandidateWithStalledDiskIsNotElected` covers it.
- **A controller that deleted itself** stopped before the others learned of the commit. The first fix kept it until one
  member sent it the new roster. That member may not have the roster on disk, and may restart into a membership that needs the
  deleted node's vote. Counting durable rosters on the deleted node did not work: it talks to few members, and three other paths
  delivered a roster. Now the State names it `Departing` until the next entry commits, which proves that a majority has stored the
  deletion, and every path reads that one field. The directed test then found a second stall: a deleted controller had appended
  further entries, so it refused every vote, and the library does not campaign with an unapplied configuration change. It now
  proposes nothing, and may campaign. That is safe, because once a majority of the others bars it, the rest and it are no majority
  of the earlier membership, and no further change commits before that (`TestDeletedMemberStaysUntilDeletionIsDurable`).
- **A rejoined witness counted as recovered too early.** A configuration takes effect when it is applied. The controller was wiped
  1 ms after it applied the witness's promotion, so the third member still needed its vote. The witness is now `CaughtUp` only
  after a second entry, as a data node is. A like window of one round trip remains after a deletion: if the controller fails in
  it, the others may need it back.
- **A node that missed an addition knew no live member**, although it and the added member were a majority. A node without a
  controller now asks the nodes in its configuration file for their rosters, so that file must list added nodes.

## Cost

Ten idle members exchange 540 messages per second in all. The ten state machines together use 1.0 ms of CPU per second,
without sockets (`BenchmarkIdleSecond`, AMD EPYC, shared machine).
