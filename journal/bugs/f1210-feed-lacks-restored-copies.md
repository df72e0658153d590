# F1210: a consumer had to reload if a restore had committed a suspended write

**Found by** a model-written test of the fixes for [F1150](f1150-feed-stops-at-a-cut-frame.md) and [F1151](f1151-archive-hides-a-recovered-write.md), on real processes.

**How it showed.** An `ALL CLUSTER` write was suspended at the point of `restore --to-position`, and committed after it. A consumer read the old cluster's archive up to that point, and then got `ERR` with `reason=cursor_trimmed`.
So did a consumer that had every change, also after `recover` without `--in-place`. It got an error, and never a gap.

**Cause.** Both commands apply a copy of such a write in an epoch of their own, as `recover` does for the writes behind a fence. The copies went only to the store. The new log started after them, and no archive had them.

**Fix.** Both commands write the copies to the first node's log, which then starts at the restored position. The state also has a summary of the log before the copies, so a consumer that had every change moves to their start.

| Option | Verdict |
|---|---|
| Only the summary before the copies | Rejected. The other members rebuild, so their logs start after the copies, and they could no longer serve the consumers of other tables |
| Send the copies to the other members | Not built. A rebuilt node never has the log before its checkpoint, and `cursor_trimmed` already tells a consumer to try another node |

**Cost.** The copies are written twice. Only the first node serves the copies.

**Tests.** `TestFeedHasASuspendedWriteThatARecoveryCommits` and `TestArchiveDecidesSuspendedWrites` in `internal/node`.
