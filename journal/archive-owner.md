# The owner of an archive, and the anchors of `prune`

## Problem

A copy of the data directories keeps the cluster ID, and usually the jobs that name the original's output locations ([F923](bugs/f923-copy-shares-output-locations.md)). A restore has the opposite property: a new ID
for the same history ([F958](bugs/f958-prune-keeps-former-cluster.md)). So the ID identifies neither.

## Archives

| Option | Verdict |
|---|---|
| Compare the archive's last position with the node's history | Kept, but not enough. If the copy's archiver starts first, the position is in both histories, and the original is the one that gets refused |
| A new cluster ID for a cluster at other addresses | A move would then stop every client that names the ID |
| A flag that allows other addresses | It would stay in the unit file, which the copy gets too |
| **The archive records hashes of its data nodes' addresses** | Chosen. One shared data node proves the owner, so changes of the membership pass. A full move needs the deletion of `owner`, once |

A copy at the very same addresses, as in another network, passes that check. Then the first archiver to store a segment or a catalog wins, and the other exits. The archive never mixes the two.

Two catalogs of one version are compared by epoch and sequence only. Comparing all fields would refuse the file of a node that omits content dictionaries, and a state that another release encodes.

## Anchors

One backup *continues* another if its history contains the other's position. Epochs are random, so this holds across cluster IDs. `prune` keeps the last backup before the span for each recent backup, for each
history that nothing continues, and for the archive.

The first design let any later backup supersede one that it continues. But then one backup of a trial restore, in the same directory, deletes the only backup of the running original. The directory cannot show whether
the original still runs. So a restored cluster needs two backups before the span: the original has then been silent for a whole cycle of them.

That was not enough, because the two cycles can differ ([F1152](bugs/f1152-prune-deletes-backup-of-running-cluster.md)). So a backup also records hashes of its data nodes' addresses, and supersedes only one with which it shares a hash.

Deleting a former cluster's backups that follow the point of the restore was rejected. With hourly backups of a staging cluster and weekly ones of its original, it would delete the original's newest backup.
