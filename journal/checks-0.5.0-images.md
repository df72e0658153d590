# Checks of images, copies, the upgrade and the small fixes of 0.5.0

A model-written check of fixes that other model-written changes had made. Unless a row says otherwise, it ran once, on real processes on loopback.

## What failed

| Bug | Found by |
|---|---|
| [F363](bugs/f363-former-machines-refute-a-moved-cluster.md) | Asking who else can state a replicated address. With three data nodes of which one stayed, the cluster survived; with a witness that stayed, it did not |
| [F364](bugs/f364-router-of-a-copy-writes-to-the-original.md) | Asking which copies keep their peer addresses |
| [F365](bugs/f365-added-member-of-a-moved-cluster.md) | Running `status`, `verify` and a router after the addition that the fix's own test makes |
| [F366](bugs/f366-new-client-uses-an-outdated-answer.md) | Checking the claim that every handshake identifies the other side |

With `TMPDIR` on a mount of its own, a test's backup also wrote a mount record into the real home directory. The tests now set `XDG_STATE_HOME`.

## What held

| Subject | Check | Result |
|---|---|---|
| Upgrade | Five data nodes, a witness, two routers and an archiver, restarted in random order under 12 writers: from the released 0.4.0, back, forward and `upgrade finalize`. The leader was killed in each mixed phase | All 38,951 puts had their versions, and six counters were exact. So were two restores through the one archive. 0.4.0 restored a backup that 0.5.0 took before the finalization |
| Old directories | The stored directories, backups and archives of 0.1.0 to 0.4.0 | `serve`, `recover` and `restore` gave every row and version |
| Old clusters | Three killed nodes of 0.1.0, 0.2.0, 0.3.0 and an unfinalized 0.4.0, built from their commits or released | `serve` refused and changed no file. `recover` gave all 1,801 acknowledged rows |
| Epoch skips | Four generations of restores of restores, each with 10 restarts, and an original that continued after each backup | No own position was `LOST` or an `ERR`. Each foreign one was, and lay within a loss record. `quorate_epoch` was exact at 13 digits |
| A deposed leader | In the simulator, it gets a position from after a skip, with stopped clocks | It does not call that position foreign |
| Procedures | With TLS and users: rolling restart, addition, removal, return of a name, lost disk, `declare-lost`, password reset | They work. Before `upgrade finalize` a removed name cannot return, as the changelog says |
| The waits of F292 and F296 | A restart of all nodes with two of five declared lost, and during an addition | They wait as the runbook says, and `declare-lost` ends that. It is needed at each such restart |
| Catalog expiry | A content dictionary, trained under 0.5.0 or 0.4.0, then a drop, a rebuild and a restart of all nodes, while the archiver was stopped and 130 MiB behind with a `log_retention` of 256 MiB | The restore had all 30,001 rows. The files expired once the log was trimmed |
| Unmounted outputs | A bind mount with a space in its name, reached through links and `..` | Nothing was written below it. The archiver started after the mount |
| Cluster time | In the simulator, a leader clock 60 ms or an hour behind, with heartbeats or answers delayed by 120 ms | No TTL started early |

## Reviews

- **F293** demands a loss record only for a write whose receipt a client has received, and only after an unnoticed rollback. That matches the guarantee.
- **F294** turns the fault into a rollback within the limit, and a second test bounds the time without a stamp.
- **F295** drops the check only if `reportsEndedAt` is 0, where it had compared with a time that did not exist.
- **`findAwaitedSoleHolders`** awaited, from version 4 on, only a node that had restarted after the job began. A holder with a torn append has restarted before it, so nothing needs that function.
- **`TestVerifyAndExportReportADictionaryThatNoNodeHas`** now deletes the files that hold the dictionary, and asserts more than before.
- **F303 and F305** were only read.

## A surprise that is older than 0.5.0

A run with a `log_retention` of 64 MiB ended its archive with a gap after about 57 MiB and a restart of the nodes. Each start begins a new segment, and `Trim` counts the previous one at its allocated size.
So a start shortens the retained log by up to 64 MiB, of 4 GiB by default. The gap is reported. Counting the used bytes would end the bound on the log's disk space, so only the reference was changed at first. [F413](bugs/f413-restart-shortens-the-log.md) has the fix.
