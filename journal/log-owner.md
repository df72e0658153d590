# The owner of a separate log

## Problem

[The link to a log](log-directory.md) pairs two disks, but a copy of the data directory has the same link ([F900](bugs/f900-copy-changes-original-log.md)). The copy equals the original in every byte,
and the manual tells operators to rename a survivor's directory, or to mount it elsewhere.

## Telling a copy from the original

| Option | Verdict |
|---|---|
| A random ID in both directories | A copy has it too |
| The owner's path | Not enough. After `mv b1 b1.old`, the original and its copy both have other paths |
| Device and inode | Device numbers change between mounts |
| The link's birth or change time | `chown` sets the change time, and not every file system has a birth time |
| **The inode of `current`, and the path** | Chosen. A rename and another mount point keep the inode. A snapshot of the file system keeps it too, but then the original is still at the recorded path |

The record also has the inode of the log's own directory. A copy of both directories is then a pair of its own, such as on another machine.

## What a copy does

The first design refused the copy, and named an `ln -sfn` as the remedy. But a start already moves a log by copying it, so leaving out the deletion gives the copy a log of its own without a new step.
That makes every wrong guess harmless: a directory that is wrongly taken for a copy only wastes space. So a log without a record, as 0.5.0 wrote it, counts as another's, until a start names its directory with `--log-dir`.

Two cases are refused. One is a copy at another path that is given the original's `--log-dir`. The other is a copy whose origin differs from the log's in its generation, because the copied log would lose that evidence.

`recover` without `--in-place` appends nothing, so it reads the log where it is.

## Snapshots

A snapshot has the owner's inodes. If the original is not mounted, or has moved, nothing tells the snapshot from the original at another mount point ([F1153](bugs/f1153-snapshot-deletes-original-log.md)).
The first fix required the owner to lie on the file system that has its recorded path. A snapshot at the original's own mount point passed that too ([F1220](bugs/f1220-snapshot-at-the-original-mount-point.md)).

So the record no longer grants anything. A start that names the log's directory with `--log-dir` is the operator's statement that this is the node, and adopts the log unless the record shows a copy.
Every other process copies the log and leaves the old one, whoever it seems to be. The record only refuses an evident copy, and decides whether the node remembers the old log, to warn about it and to accept it in that directory later.
