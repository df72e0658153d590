# Detecting a disk that comes back empty, older or damaged

## Problem

A node that has lost confirmed entries must not count toward coverage, and a node that has lost a Raft vote must not vote. An
old image is self-consistent, so only other members can expose it.

## Decisions

- **Stamps ride on the lease.** Sending each stamp to every member every 100 ms would cost 810 messages per second with nine
  data nodes and a witness, and 9,000 with thirty (computed). Instead a promise carries the member's stamp and a heartbeat
  carries all of them, which adds no message to the 540 measured. The price is a longer window: a write is in every peer's
  memory after about 200 ms instead of 100, and on their disks after 300. A member that hears no leader sends its stamp
  directly, as it does at its start and before a truncation.
- **A stamp is (run, counter).** With a plain counter, an old image that nobody could refute would reuse counter values, and
  could reuse the run that `State.LeaderRun` names. The run is the larger of the last run plus one and the incarnation joined
  with the wall clock. Safety rests on the first term; the second only separates runs in that undetected case.
- **Nothing is written before the check passes**, or a second restart would make an old image look new.
- **Raft is a second detector.** A heartbeat whose commit index exceeds the local log proves a rollback. The library panics on
  it; the node rejects its disk instead.
- **Any damage replaces the whole incarnation**, Raft identity included, even if only the data log is bad. There is one
  recovery path, at the cost of one voter for the few round trips of the rejoin.

## The control files

| Layout | fsyncs per save | Bit flip in the newest value |
|---|---|---|
| Write a new file and rename it | 2, and fails on a full disk | Detected; the node is rebuilt |
| Two alternating slots | 1 | Looks like a torn write: a vote is silently forgotten |
| Two slots, both written in turn | 2 | Survived |
| **Two alternating files with two copies each** | 1 | Survived |

Only the last was built. If both copies are damaged, the record does roll back by one save; the Raft record is then compared
with the stamp, and the stamp with the peers' records.

## Limits

An image younger than the window above is not detected; [Rollbacks](rollbacks.md) makes that harmless. Two wiped members of three leave no
majority, and the cluster waits for `quorate recover`. The random-fault test hit this in 4 of 4,000 seeds, because it judged
by a stale view that the first wiped member had recovered. With that corrected, 10,000 seeds pass.

## A removed node that kept another from joining

In seed 4379898 of d3c102d, a removed node with an empty disk and a member with an empty disk both asked for an incarnation, each 50 ms. A join is a
change of Raft's configuration, of which only one may be pending. The removed node's request, which could have no effect, always came first, and
the failover waited for the other node for ever. The controller now appends only a join that its latest state accepts.

Seed 4382884 of the same commit was the oracle's error. It recorded a checkpoint's writes when the log was reset, and a crash before that reset,
followed by a repair that kept the store, skipped the record. The repair now makes it too.
