# F335: a member that had missed the growth vouched for images from before it

**Found by** reading, in a model-written review of the fix for [F296](f296-images-from-an-addition.md). [F157](f157-images-from-before-growth.md) had noted the suspicion.

**How it shows.** Three nodes grow to five while a3 is cut off. a1 and a2 return as images from before that, with the current configuration file, and reach only a3.
They should wait for the two nodes that the file lists and their disks do not. But any running member ended that wait, and the three are the whole former cluster, so their disk checks pass.

**Cause.** The shortcut exists so that an edited file blocks no restart in a running cluster. It took a member that has passed its disk check for one that is current.

**Fix.** The wait ends only once such members, without a later membership, have a node in every majority of the disk's voters. One of them would then have stored the addition's promotion, and so have applied the addition.

| Rejected option | Against |
|---|---|
| The member must also know a controller | A member that resumes from a pause believes so for a moment |
| The disk check takes its rollback limit from the file | It does not help if the images are a majority by themselves |
| Promote no added node until every voter has stored the addition | It would also cover old configuration files. But a cluster with a dead member could then not grow before that member is removed, and the removed machine's disk is the same hazard |

**Cost.** Between the edit of the file and the start of the new nodes, a node cannot start while a majority of the voters is down or starting. Before, that needed all of them to be so.

**What remains** is F157: images that also have their old configuration files, together with members that have missed every later change, get the same input as the former cluster after a restart.

**Test.** `TestMemberThatMissedTheGrowthDoesNotVouchForImages` in `internal/node`. It shows the wait; the fork was not run.
