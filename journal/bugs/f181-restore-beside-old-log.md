# F181: the runbooks of restore and recovery failed with `--log-dir`

**Found by** a model-written test that followed the runbooks.

**How it showed.** After the runbook, every node refused the old cluster's log. The error's first remedy, `ln -s`, led to another refusal.

**Cause.** The runbooks did not mention the log directory, and the error did not name a restore as a reason.

**Fix.** Both runbooks move each log directory aside, and the error says so before it offers the link.
Setting the log aside automatically was rejected: an empty data directory beside a log is also what an unmounted disk looks like.

**Cost.** None.

**Test.** `TestLogOfTheClusterBeforeARestoreIsRefusedWithAdviceThatWorks` in `internal/node/datadir`.
