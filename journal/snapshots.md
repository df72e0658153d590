# Snapshots

**Problem.** No two reads shared a state. A list read through an index table showed bookings in the wrong state 5 to 11% of the time, and an export
mixed the states of its pages.

## Options

Only the last was built. The others fail by argument.

| Option | Why not |
|---|---|
| One node keeps a store snapshot, and the ID names it | Every read must reach that node, and its failure ends the snapshot |
| Versions in the row keys | Every write and compaction pays, also without snapshots, and the stored format changes |
| Undo records | Apply would have to read each key that it writes |
| **A log entry at which every node keeps its store's state** | Chosen. It follows the writes that were acknowledged above the commit index, and outlives a failover |

## Decisions within it

- **Intents.** My first design served the applied state, without the suspended writes. That is not serializable. Let a `RANGE` read a suspended write
  W and a key that T then overwrites: it shows W without T, and the snapshot T without W. So a snapshot holds every write that was logged before it and
  ever commits. A read of an undecided key waits, as a default read does. The values come from the snapshot's own intent records, so memory holds only keys and outcomes.
  Making `SNAPSHOT` wait instead would let one user's `ALL CLUSTER` writes stop it for all.
- **Number.** A limit per request would refuse a service that takes one for each list. So the requests of 10 ms share an entry, which bounds those of a
  minute at 6,000. Only longer ones count toward a user's share.
- **Renewal.** An export has no known length, and a long `TTL` would keep overwritten rows for hours after its client has died. It renews one minute instead.
- **Expiry** follows the time of the applied log, so it needs no message and no timer.
- **The write buffer.** A drain stopped at each open snapshot and waited for a flush there. It now encodes all its batches first, and asks for one flush.
- **Restarts.** Pebble's snapshots are not stored. A node that lacks one asks the leader, and the read fails only if the leader lacks it too.

## Results

1,500 simulator seeds made 180,551 reads of snapshots, of which 18,153 were `in_doubt`; reads waited for a write 6,345 times. No checker failed.

Three data nodes and a witness on six pinned cores of a shared machine, with their files in memory, took 20,000 booking writes/s. p99 of the writes
in ms, over alternating runs of 12 s:

| Beside the writes | p99 |
|---|---|
| Nothing | 10.4; 8.6; 7.8 |
| `quorate export` through a replica, at 60 to 75 MB/s | 10.5; 8.1; 7.4 |
| 100 lists a second with `STALE`, on another cluster | 10.0; 7.0; 11.7; 9.0; 21.3; 5.4 |
| The same lists, each with a new snapshot, which is the highest possible rate | 9.7; 25.9; 21.3; 32.3; 12.2; 16.6 |

So one snapshot costs nothing measurable, but the highest rate about doubles p99, and leaves p50 at 2 ms. A profile showed no single cause. Flushes then keep a
version of a busy key for each snapshot, and the small batches pass through Pebble's memtable. A longer interval between snapshots was not tried.

## The cost of an export

Repeated exports on the cluster's own machine raised p99 by 22, 20 and 16%. An export ran as fast as one core of the node and one of the command allowed. Decompression is 58% of the node's part.
CPU seconds for 511 MB, two runs each on a shared machine:

| | Command | Node |
|---|---|---|
| Before: `encoding/json`, pages of 4 MiB | 5.1, 4.6 | 3.6, 2.9 |
| An appending encoder, pages of 256 KiB | 5.8, 4.9 | 4.6, 3.8 |
| The same with 1 MiB | 4.7, 4.7 | 3.3, 3.1 |
| 256 KiB and `GOGC=800` | 3.9, 3.5 | 4.1, 3.6 |
| **1 MiB and `GOGC=800`** | 3.0, 2.9 | 3.4, 3.5 |

I expected small pages to be cheaper. With the old encoder they cost the command 6.5 to 8.0 s. The default limit of 50 MB/s then halves the load, from about 1.2 cores to 0.6, and makes an export
about half as long again.

A gain in p99 is not shown. The only measurement had three nodes, a router, 4,000 writes/s and the export on three shared cores, where a loop that burns 0.6 cores does as much harm. Rounds alternated:

| Beside the writes | p99, ms | In a second set |
|---|---|---|
| Nothing | 5.9, 9.5, 14.3, 12.8, 10.0 | 12.3, 6.3, 13.2, 16.9, 11.6 |
| The export before | 17.4, 17.4, 18.2, 14.6, 20.5 | 15.6, 14.7, 16.4, 17.9, 28.4 |
| The export now | 21.0, 18.7, 14.0, 13.7, 21.0 | 12.3, 12.5, 29.7, 34.3, 19.2 |
| That loop | | 8.1, 21.0, 24.1, 48.6, 14.6 |
