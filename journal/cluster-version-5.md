# Cluster version 5, and the end of version 3

## Problem

Release 0.5.0 changes formats, so it begins cluster version 5. A release supports its own version and the one before, which makes the branches for version 3 dead code in a running node.
They were about 50 checks of the version, and four known issues existed only behind them: F176, F215, F253 and F273.

Stored data is another matter. The directories of 0.1.0 to 0.3.0 have version 3, and so do those of 0.4.0 before its `upgrade finalize`. With only the constant raised, `serve` refused them,
and `recover` called them unreadable, because one function both decoded the control records and checked the version.

## Opening a directory of version 3

| Option | Assessment |
|---|---|
| Keep the branches | It keeps the four issues, and every later release would inherit them |
| Let every node treat version 3 as 4 | Unsafe. A member's control log can end with entries that its peers have applied and it has not. It would apply them by other rules, such as another rollback limit, and derive another leader or other fences from the same command |
| Raise the version only if no entry is unapplied | One disk cannot show that: its peers may have committed later entries, which it would then receive |
| Refuse everywhere, and name `recover` | Safe. But a single node would lose its cluster ID and its change feed for nothing, and no test would run the log and store of an old release under `serve`, although every upgraded cluster still has such files |
| **Refuse unless the node is the only member, and let `recover` read every version** | Chosen (`internal/control/storedversion.go`) |

A sole member has no peer whose state could differ, so it starts at version 4, and 0.4.0 can still return. The refusal comes before the first write to the directory. A test compares the files before and after it.
An empty node that joins a cluster of version 3 stops at the first state that it receives, as it does at a later version.

## What stays

Every reader of a stored form stays: frames, control records, backups, archives, and the commands of 0.1.0 and 0.2.0 that a sole member may hold unapplied. So does `UpgradeEpoch`, because a loss from before version 4 can still be resubmitted.
Control messages of format 3 stay readable, because a node that has no state yet writes them in every release.

## What the deletion showed

- The check of the version was also a check for a nil state. Without it, `GetRollbackLimit` crashed on a joining node. A randomized test of the membership found that at once.
- The unit tests of `engine/merge` and of the RESP server built their states without a version, so they had tested only version 3. Their fixtures now behave as the control plane does.
- `findAwaitedSoleHolders` looked as if version 4 needed it. It awaited only a node that had restarted after the job began, and the same merge without that restart awaited nobody. It served jobs that began before `upgrade finalize`.
- A gateway's receipt also decides the writes that its write has read. Only a test of version 3 covered that, and without it 1,500 seeds did not notice the mutation `receipt_decides_dependencies`.
  The rule stays, because it is the only evidence for an orphan that no restarted node can be given. `TestReceiptDecidesItsWriteAndTheWritesThatItHasRead` now fails under that mutation.

## Checks with released binaries

- The workload and checks of `tests/upgrade` passed with 0.4.0 as the earlier binary: node by node forward, back, forward again, and `upgrade finalize`.
- Three nodes were formed by 0.3.0, continued by 0.4.0 without `upgrade finalize`, and killed. 0.5.0 refused a directory and changed no file. `recover` then formed a cluster with the same 100 rows and versions.
