# F161: `recover` left files of root in a survivor's directory

**Found by** a model-written test of the operator's tools.

**How it showed.** The runbook runs `recover` as root. Even without `--yes` it left a log segment and three files of the store that belonged to root. With a umask of 027, the examined node could not start again.
A directory on a read-only file system gave an error.

**Cause.** It opens the store and the log as a starting node does, which creates files. With `--yes` it also takes a checkpoint there.

**Fix.** Before it unlocks a directory, it gives the files of root to that directory's owner. Refusing root would break the documented command in an emergency.
A read-only directory still gets an error that names the file, and loses nothing. The manual now says to mount it for writing, because a checkpoint needs that.

**Cost.** None. **Test.** `TestRecoveryAsRootLeavesNoFileOfRoot`, which needs root.
