# F1210: a consumer must reload if a restore has committed a suspended write

**Open.** Found by a model-written test of the fixes for [F1150](f1150-feed-stops-at-a-cut-frame.md) and [F1151](f1151-archive-hides-a-recovered-write.md), on real processes.

**How it shows.** An `ALL CLUSTER` write was suspended at the point of `restore --to-position`, and committed after it. A consumer read the old cluster's archive up to that point, and then got `ERR` with `reason=cursor_trimmed`.
So does a consumer that had every change, also after `recover` without `--in-place`. It gets an error, and never a gap.

**Cause.** Both commands apply a copy of such a write in an epoch of their own, as `recover` does for the writes behind a fence. The copies go only to the store. The new log starts after them, and no archive has them.

**Not tried.** The commands could write the copies to the new log. That log would then start before the store's position, and other members and the new archiver would have to receive it from there.

**Test.** `TestKnownBugF1210FeedLacksASuspendedWriteThatARecoveryCommits` in `internal/node`.
