# A waiting write holds only its keys

**Problem.** One unresolved entry stopped `commit_index`. With a replica dead, any user's `ALL CLUSTER ABORT ON (timeout=60s)` stopped apply for a
minute, and with it the feed, backups, expiry and `ON visible`. Once the overlay was full, every write was refused.

## Options

Only the last was built. The others fail by argument.

| Option | Why not |
|---|---|
| Abort early, wait outside the log, and log again when the rule looks attainable | A replica that is steadily 2 s behind meets a 60 s rule, but never within the early abort. The waiting write also loses its order in a pipeline |
| The same, and commit a copy once the aborted entry has met the rule | The slow node has confirmed an aborted entry, or a checkpoint without it. `recover` from that node would lose an `ALL CLUSTER` write |
| Keep an intent, and commit it with a record that only names it | The feed needs the values at the record's position, and a rebuilt node's log does not reach back to the original |
| **Keep an intent, and commit it with a full copy** | Chosen. Such a write is logged twice, and its receipt takes one more round to a majority |

## Decisions within it

- **When.** A write is suspended as soon as its scope trails the safe index by 200 ms. A timer for each write would let a client that repeats
  such writes keep apply that far behind for ever. With the scope as the unit, only the first 200 ms of a fault hold the index.
- **The copy commits, not the confirmation.** A successor can then drop every intent. The copy is the write's [decision](inherited-writes.md).
- **Replicas do not tell a suspension from an abort** when they skip the entry. Each skipped write is an intent until a later frame decides it.
  `Apply` kept its arguments, at two more store writes for each aborted write.
- **A write waits for an earlier one to its key** that may still be suspended, but does not abort with it. At first it did not wait, and the feed
  left out the replaced key, so that no consumer would go back in time. A model-written check then found 263 of 94,672 acknowledged commits missing
  from the feed. Stopping the feed at such a write instead would let one client stop it for all.
- **Dependents** are suspended too, and are resumed without waiting for their own step unless it is revocable. My first design resumed each after its
  step was met. On a busy key every new write would then have found a suspended predecessor, for ever.
- **Local reads** of an intent's key go to the leader. A replica that has applied a later write without it shows a state that no serial order has.
- Suspended entries may take an eighth of the overlay's budget. Beyond that, only writes that would be suspended are refused.

In 3,000 seeds, 910 suspended a write and 595 resumed one. No checker failed on them, and none was loosened: the oracle only learned that a
checkpoint holds an intent.

## Linear cost

A write first had one list of predecessors for all its keys, and an abort handed that list to each successor. With 3,000 waiting keys and 2,000 two-key
transactions a second on them, the lists grew toward all 3,000, and each hand-over searched one for the other. It also made a write wait for
keys that it never touched. Each key now has its own doubly linked list, and an abort unlinks one element for each key.

p99 in ms of a client with 500 writes/s to another table, over 15 s of that load, and over 5 s after the replica resumes. Nine nodes shared a machine
with a load average of 30 to 70. Each of the last three runs had a control cluster beside it, with the same load but no waiting write.

| | While the writes wait | After the replica resumes | Errors |
|---|---|---|---|
| 0.2.0 | 6,543; 5,146; 6,804 | 2,799; 185; 231 | 768; 585; 749 |
| One list for each key | 51; 23; 15; 33; 36 | 100; 20; 12; 27; 31 | None |
| Control | 16; 25; 39 | 9; 13; 21 | None |

Reading the code showed three more such paths. I changed them together, and did not measure each. The same load on only two keys was
too light to show any: p99 was under 20 ms before and after.

| Path | Was | Now |
|---|---|---|
| A lookup in the overlay | Visited every aborted write to its key | Unlinks all but the one with the last abort record |
| Release of suspended entries | Scanned all of them every 20 ms, and released any number at once | A queue in order of resolution, 256 keys a pass |
| A resumed write in the store | Visited every intent on its key that the open batch had closed | Continues behind the last one visited |
