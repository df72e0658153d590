# Disk repair

## Problem

Release 0.1.0 had one answer to any damage: rename the whole directory, rejoin empty, and delete the old files once caught up. A fence gave
up an `ASYNC` grant as soon as its node had a new incarnation. A model-written check combined the two on real processes. One flipped bit in an
empty spare segment, or one start on an empty mount point, lost acknowledged writes without `declare-lost`, and their only copy was deleted
0.3 s later. A node whose history had diverged exited at every start.

## What a damaged node keeps

| Option | Result |
|---|---|
| Rejoin empty, and let a reader of `rejected-*` offer the old log | A second source of orphans beside the log, with its own reconciliation and lifetime. It still copies a valid 2 TB store. Not built |
| Keep the incarnation and fetch the missing part from peers | The node would confirm and vote with a hole in what it has promised. Every seal report would need a "hole" case. Not built |
| **Keep the files, and drop only the control records** | Chosen |

The third follows from two invariants. A store is a committed prefix. A frame is fixed by its position, so any intact run of frames is a
part of some leader's log, and the existing reconciliation treats it like the log of a node that was down. Only one case needs more: the store
is lost and the log is trimmed, so the log cannot be replayed. Its uncommitted tail then becomes orphan logs.

The policy is one pure function, `repair.Decide`. The server feeds it a survey of real files, and the simulator one of its model disk.
The store is not read in full during a repair: the error's source says whether it is damaged, and the scrubber finds the rest.

## When a successor may speak for its predecessor

A disk that returns after a start without it looks like an old image of that disk, and the members have overwritten its last stamp with the
interim incarnation's. So a joining node now collects its own last stamp from the members, and the control state keeps it with the fence. A
successor that has the whole log reports the stamp that it found. The leader applies the disk check's test to the two.

The first version waited for answers from a majority of the voters in the roster. That hung 3 seeds of the control plane's tests: a promotion
does not change the roster's version, so the joiner's list of voters can be stale for ever. It now waits for a majority of the members
and one more round of queries.

## A recent image in place of a lost disk

The stamp test alone let an image that is a few milliseconds old account for its incarnation. Seed 66944 at `7bf8ece` lost an `ASYNC` write without
a loss record, although a successor had held the write and an operator had run `declare-lost`. Two of 320,000 seeds at `23ab9a7` did the same
after damage to a segment or an orphan log, without an operator. A lone rollback [cannot be noticed](rollbacks.md#what-is-unavoidable), but in these the cluster had evidence, and discarded it.

| Option | Result |
|---|---|
| Only exclude the reports of nodes that were declared lost | Fixes that seed. The same faults without `declare-lost` still lose the write silently |
| Record a loss whenever another incarnation ran in between | Not built: every failed mount would add a record, which the fault suite rejects |
| Remember the first successor that had files, and record a loss if later files have not passed through it | Built first. The oracle rejected it: it gives up writes without an operator, while the real disk may still return. Waiting instead would stall on an intact disk whose successor crashed before its first stamp |
| **A join reports what the files hold, and the fence keeps that** | Chosen |

The join carries the end of the log, and the incarnation whose log a repair found damaged. A later report that ends earlier, or that claims that whole log,
accounts for nothing, so the fence awaits `declare-lost`. An intact disk holds at least what any image of it does, so the test of the end never stops it.

A node that was declared lost accounts for nothing either, and one that was given up before its fence existed counts like a torn append. Their entries are
still merged. The cost is a loss record without a loss if the real disk returns just after `declare-lost`. No acknowledged write lies above its index.

A wiped disk leaves no evidence. A recent image after a wipe equals the disk that returns after a failed mount, which must lift the fence by itself.

## A flipped bit in the only copy

Records after a gap cannot be merged. They may have read what was in it, and entries list only their uncommitted dependencies. So one flipped bit
would cost every later write, after `declare-lost`. Trying each bit against the record's XXH3 is quadratic: 2 million hashes of 256 KiB. But
each frame also has a CRC, which is linear, and running its register backwards finds a wrong byte in one pass. XXH3 then confirms the
candidate. Headers are small enough to try every value of every byte.

Worse damage to the only copy does lose writes: those bytes exist nowhere. The fence then stands until `declare-lost`, the prefix is merged, and
what followed the gap stays in `rejected-*`.

Every format version is under a checksum that is verified first, so a flipped version is damage. The exception was Pebble's `OPTIONS` file, which has
none. It holds nothing that the code does not set, so it is deleted before each open.

## The simulator

The five new faults against the earlier logic, patched back in: discard everything, lift an `ASYNC` fence for a replaced node, no orphan logs in the stamp.
Each row is 500 seeds with that fault as the only destructive one; 101 of them drew it.

| Fault | Failed seeds | `durability` | `progress` (a whole log did not lift the fence) |
|---|---|---|---|
| None | 0 | 0 | 0 |
| Damaged store | 25 | 9 | 16 |
| Damaged control record | 25 | 9 | 16 |
| Damaged segment | 12 | 12 | 0 |
| Damaged or deleted orphan log | 9 | 1 | 8 |
| Missing mount | 23 | 14 | 9 |

The suspicion that a deleted orphan log went unnoticed was right. The stamp that lowers the log's end before a truncation now also announces the
orphan logs that it will write. Recording them afterwards would leave a window.

It then found two faults of the new code:

- A new leader lifted a fence for a node that had been declared lost within 4 ms, before a running node had reported the very orphans. A
  loss now waits up to a second for every data node's report, and a report that arrives before the lift is proposed restarts the merge.
- The tail of a log without a store was kept only if one of its frames proved its base committed. A truncation can remove those frames. A log is
  trimmed only to what its store had applied, which is proof enough when the store is what was damaged.

## Scrubbing

A fixed period is either slow for a small node or permanent for a large one. The pause is 20 times the last pass, between 30 s and a day, and reads
are limited to 16 MiB/s. Rough CPU times on a loaded machine, three passes each:

| Pass | CPU |
|---|---|
| An empty store | 8 to 21 ms |
| 196 MiB of store | 127 to 135 ms |
| 193 MiB of log | 51 to 71 ms |

That is about 1% of a core while a pass runs. The effect on commit latency was not measured.

The first pass used to start after 30 s. In the fault suite (seed 578759220), a flipped bit in a store then surfaced one scenario later, just as four
other nodes failed, and the cluster had to wait for them. The first pass now starts at once, and that seed recovers. A large store still hides
damage for up to a pass.

The list of the store's live files comes from a checkpoint that is deleted at once. Listing the directory would include a compaction's unfinished
output, and a false alarm costs a rebuild. The log is corrected only while it is closed, because an open log can recycle a file between the read
and the write. So the scrubber ends the instance, after a handover, and there is one path of repair.

## Limits

- A gap in frames that the node does not know to be committed blocks the merge of the later ones, even if the gap turns out to lie below the fork.
  They stay in `rejected-*`. Offering them would need orphan logs that can have gaps.
- Deleting the newest segment within one stamp interval of its first write, after a crash, is the same as restoring an image of that age.
- Pebble takes damage at the end of its manifest for a torn write, and deletes the tables after it. If the log is trimmed past them, a
  read-only open notices first, and the whole store is set aside. A single node then needs a backup.
- A read error, as opposed to wrong bytes, in a log file is reported by the scrubber and stops the node at a read. It is not repaired.
