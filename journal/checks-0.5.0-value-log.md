# A model-written check of the value log

The model that ran this check did not write the [value log](value-log.md). It reviewed the code against the invariants in `separated_rows.go`,
removed each safeguard, and injected faults.

## Found

All four came from the review. No fault run showed any of them.

| Bug | Effect |
|---|---|
| [F397](bugs/f397-value-file-beyond-4-gib.md) | A collection after a very large drop could lose live rows, on every replica |
| [F398](bugs/f398-deleted-values-stay.md) | Deleted rows could keep their space until a restart |
| [F399](bugs/f399-pointers-before-format-version.md) | A store of format version 2 could hold pointers |
| [F400](bugs/f400-index-grows-with-dropped-tables.md) | Dropped tables made the record index grow to its limit |

## Safeguards, removed one at a time

| Safeguard | The earlier tests, in one run | A directed test now |
|---|---|---|
| The wait for reads; a scan counts as one | Failed through a race | Yes |
| A get counts as a read | **Passed** | Yes |
| A checkpoint counts as a read | **Passed** | Yes |
| A drain updates the table that is being filled | **Passed** | Yes |
| The wait for the flush | Failed through a race. Its own test **passed**, because no census was due | Repaired |
| The lock around the index's fill | Failed through a race | Yes |
| The census ends at the last committed drain | Failed through a race | Yes |
| The deleted spans | Not recorded | Yes |
| The key with the log's end | Failed | Yes |
| The snapshots' marks; the syncs of a file and its directory | Failed | Not needed |

The directed tests are in `value_safeguards_test.go`, and each fails without its safeguard.

## What held

On real processes with `value_log=true`, nearly all with a write buffer of 1 to 4 MiB. The random runs had the fixes of F397 and F398.

- Three runs of six minutes, on three nodes with FUSE disks and an exact model of the rows: 229,000 transactions, 175,000 checked reads (38,000 at snapshots) and 394 created tables.
  They had 201 rounds of power loss, wiped disks, rebuilds, repairs, merges, `EIO`, `ENOSPC`, full disks, and damaged, truncated or deleted files. No read was wrong, and no acknowledged write was lost.
- The earlier reproductions, aimed at value files: a damaged row read alone, concurrently and by `IFABSENT`, a repair during a flush, a transient `EIO`, and a bad sector.
- A rolling upgrade from 0.4.0 and a node's return to it: no value file before `upgrade finalize`. Afterwards 0.4.0 refuses the directory and changes no file.
- Rebuilds in both directions between nodes with and without the setting, with equal digests. Turning it off freed all value files once their rows were overwritten.
- Values of 1 MB, a full and an incremental backup, a restore, an export and an import.
- 256 descriptors for 170 value files and 60 pipelining readers, with the setting on and then off.
- A disk of 400 MiB that refused writes: deletes freed their space, and the node stopped and restarted after another process had taken all that was free.

In the store's tests, `value_fault_test.go` fails creations, writes, syncs, renames and removals of value files, and overlaps checkpoints, scrubs and `Close` with collections.

Four more runs ended early, for reasons outside the store. In three, a write got no receipt. The one that logged its errors showed the checker resending a cancelled request ID, and none stalled once it took a new one. In one, it damaged
the node that a fence awaited, so the `ASYNC` table stayed fenced. Two of the complete runs had `LOSSES` entries marked as possible, without a lost write; their power losses tear log records.

## Not checked

- No store was larger than 400 MiB, apart from F397's reproduction. So nothing shows that a census, which has one goroutine, keeps up at 2 billion rows. Writes are not slowed when it does not.
- A census waits for Pebble's flush, so a disk on which that flush cannot end frees nothing.
- Every drop of a table, even an empty one, makes a whole census due.
- The block indexes of the files that have been read are on the Go heap, at about 0.4% of their size, and no limit covers them.
