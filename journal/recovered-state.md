# What a restore or a recovery keeps

## Problem

`NewRecoveredState` starts from an empty state and copies a list of fields, so each later field was reset unless its author thought of restores. Three bugs came from that:
[F909](bugs/f909-in-place-recovery-restarts-sequence.md), [F915](bugs/f915-restore-breaks-consumers.md) and [F936](bugs/f936-second-restore-reports-merged-write.md). No test had backed up, archived and restored the *new* cluster.

## The review

| Fields | Treatment | Why |
|---|---|---|
| Tables, scopes with their overrides, users, IDs of tables and dictionaries, dropped names, former leaders, loss records | Carried | Rows, positions and receipts refer to them |
| `CatalogChangeCount` | Now continued | A log that is recovered in place has the old sequences |
| `Skips` | Reset, and now kept in `EarlierSkipEpochs` | The first element marks the start of the present cluster |
| `PasswordResets` | Now carried | A directory that is recovered in place may still hold a reset that took effect, which would undo a later change. Found by reading |
| `InheritedLog` | New | The feed needs it where the log is gone |
| Fences, loss checks and pending losses | Merged, or turned into loss records | No node or router of the old cluster will report |
| Members, removed names, grants, gateways and the last election | Reset | The members may differ, and their slots do |
| `RecentDrops`, `DroppedTimeouts`, `SentScopes`, `ScopeUses` | Reset | They serve commands and grants that were in flight |
| Keys of login tokens | Reset | A token of the old cluster must not be valid |

Of the files that a recovery in place keeps, `divergence` names its cluster, and the catalogs and samples are set aside.

## Keeping it so

Copying the whole state and resetting a list was rejected: a forgotten field would then carry a secret or a member's slot into another cluster, which is worse than a lost counter.
Instead `TestRecoveryCarriesContinuesOrResetsEveryFieldOfTheState` fails for a field that is in none of its three lists, and checks each list against the function.

`TestNewClusterCanBeBackedUpArchivedAndRestoredAgain` forms a cluster in each of the four ways, archives it across a restart, and restores it to a dropped table. It found no further fault.
