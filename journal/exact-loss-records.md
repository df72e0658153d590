# Exact loss records

## Problem

A client repeats the writes that `LOSSES` names, so a record that names a surviving write makes it apply that write twice. Three kinds of record did so:
that of a diverged node ([F283](bugs/f283-divergence-names-merged-writes.md)), one with over 10,000 runs ([F130](bugs/f130-loss-record-spans-committed-writes.md)), and that of an undone merge ([F331](bugs/f331-undone-merge-names-surviving-copies.md)).
`AWAIT` was exact in all three, because the store keeps a marker for each skipped entry and for each copy.

## Where the runs are computed

| Option | Assessment |
|---|---|
| Keep every run in the control state | Every control write stores the whole state, and a merge can have millions of runs |
| Compute the runs when the record is made | The same limit. A diverged node can also report while the fence stands, before the merge |
| Ask the leader, as `AWAIT` does | It needs a new request, so it would work only after `upgrade finalize`, and it puts up to 100,000 lookups on the leader |
| **The node that serves `LOSSES` reads its own store** | Chosen (`internal/metadata/lostruns.go`). It changes no message, and it corrects the records of earlier releases too |

A replica's store can lag. But the control state shows how far it must have come: to the first frame of the current epoch, and to the last copy of each merge that this epoch has lifted. A node below that refuses, and clients try another.

## Which records are read from the store

My first plan was to filter every record. That is wrong for a common case. After a power loss, the unfenced tables get one `possible` record from the fork on, while the fenced tables' writes above the fork are merged.
A marker has no tables, so the filter would split that record at each merged write of another table, into thousands of runs that say nothing more. So `Loss.MayIncludeSurvivors` selects the three kinds above.

The runs of a diverged node's record can be short. An entry that is no write, such as a commit decision, has no copy either, and so it forms a run. Such a run names no acknowledged write.

## Pages

| Option | Assessment |
|---|---|
| One reply of any size | Each run repeats the record's tables, so the reply has no useful bound |
| End the reply at a limit, with a cursor | A program for 0.4.0 would silently miss the later runs and records |
| End a record with one `lost` element that spans its rest | That is the bug again, for any program that ignores the cursor |
| **The same element in the state `partly_lost`, with `next`** | Chosen. The first reply covers every lost write, and no `lost` element includes a survivor |

On real processes, a backup had 12,000 suspended writes with committed ones between them. One run of each release, through a router:

| Release | Indexes named | Committed writes among them | First reply |
|---|---|---|---|
| 0.4.0 | 14,305 | 340 | 185 ms |
| 0.5.0 | 12,000, and `AWAIT` answered `LOST` for each | 0 | 264 ms |

The control state keeps its runs, because a node of 0.4.0 still answers from them, and because they omit the writes that were aborted between suspended ones.
