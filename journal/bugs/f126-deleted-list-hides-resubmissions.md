# F126: two losses ended with the older write if the first list was deleted

**Found by** a model-written test of the fix of [F22](f22-resubmit-wrong-rows.md).

**How it showed.** After the first loss was resubmitted and its list deleted, the puts and deletes of the second were skipped for a "newer version".

**Cause.** Only the rows of the first list say that a version is the resubmission of an older write.

**Fix.** `--delete-writes` is refused while a later loss or fence of the same tables may still be resubmitted, and names that epoch.

**Cost.** Lists are deleted newest first, or after all are acknowledged.

**Test.** `TestListIsKeptWhileALaterLossOfItsTablesMayBeResubmitted` (`internal/node/admin`).
