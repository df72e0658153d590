# Backup format, and how a restored cluster starts

## Problem

A backup must be online, checksummed and consistent at one position, for 2 TB. A restore, and a recovery from a minority of
disks, must form a cluster that no old disk can join. The alternatives below were compared by argument; only the chosen ones
were built.

## Format

| Option | For | Against |
|---|---|---|
| Rows from a snapshot | Independent of the store's files; `export` does this | Decodes and rewrites every row, and omits request IDs, tombstones and merge markers |
| **A store checkpoint** | Sequential file copies; the same code as a rebuild | Tied to the store's format version; copies damage that the source has not noticed |

A restore reads every row after the copy, so such damage is refused before a cluster exists.
Checkpoints also held deleted rows, so format 2 is an export of the store's live keys: see [deleted-data.md](deleted-data.md).

## Starting the new cluster

1. **Restore on every node, with a cluster ID derived from the backup.** Two restores of one backup would share an ID, and
   their disks could be mixed. Passing an ID by hand is easy to get wrong.
2. **Bootstrap every node, and make the first election wait for a log of the right length.** This was written first
   (`State.MinimumFork`) and removed: it still needs a command on every machine.
3. **Start a cluster of one and add the others.** `ALL CLUSTER` would mean one disk meanwhile, and scopes that name groups
   would not compile.
4. **One voter, with the full topology** (chosen). The others are members from the start, so rules range over all of them, but
   they join as empty nodes. Nothing is served until a log grant is met.

Option 4 had a deadlock on paper: if the holder restarts before a majority has rebuilt, its open base grant cannot be covered,
because empty members are never accounted for. `Member.NeverCounted` marks members that no write has relied on, and coverage
ignores them. The price of option 4 is that the first rebuilds all read from one node.

With 200,000 rows (115 MB) on a shared machine, ten processes were ready 5 s after `quorate dev --restore` began, and
`quorate verify` gave the source cluster's digest (one run).

`recover` writes into a new directory. Working in place would save a copy, but it applies entries above the commit index, so an
interrupted run would spoil what may be the last copy of the data.

## Suspended writes

A model-written check of 0.2.0 took a backup while a write was [suspended](waiting-writes.md). The write was later acknowledged at 1:5, below the
backup's 1:8. The restored cluster served `AFTER 1:5` without it, `AWAIT` said `ABORTED`, and `LOSSES` began at index 8. The store marks a suspended
entry like an aborted one, and the export leaves out the intent that tells them apart. The options were compared by argument.

| Option | Against |
|---|---|
| The backup waits until no write is suspended | Any user could stop backups, which suspension was built to prevent |
| Export the intents and commit them, as `recover` does | The source may abort them. A backup would hold a write whose client received `ABORTED`, below its floor |
| End the tail's loss record before the first suspended write | It names every table, and up to a minute of writes that the backup holds |
| A loss record for each write | Tens of thousands of records in the control state, for ever |
| Fail `AFTER` on every skipped entry | `POSITION` and a feed cursor can name an aborted entry in a healthy cluster |
| **One record from the first suspended write to the last, and the store decides within it** | Chosen. `LOSSES` alone does not tell the lost writes from those in between. An aborted one in between is `LOST` too |

The manifest's new field is optional, so the format version stays, and the commands and nodes of both releases work together. Without the field, the
record spans the skipped entries of the last epoch that have no copy. `State.ExaminedEpoch` shows which earlier restores of a history have such a record.
In a cluster that 0.2.0 restored, `AWAIT` and `AFTER` answer `LOST` without one, and its next restore or recovery adds it.

`recover` had the opposite fault. A survivor that held its whole epoch and knew of the failover still committed the intents, which the new leader had dropped.

The other consumers passed their new tests on 0.2.0 too: a restart, a rebuild, both repairs of a store, the feed, export, `verify`, expiry, a table drop,
`OUTCOME`, and local reads and ranges (`internal/node/suspension_test.go`).
