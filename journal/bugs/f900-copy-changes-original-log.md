# F900: a rehearsal on copies changed, and then deleted, the survivors' logs

**Found by** a model-written test.

**How it showed.** The nodes used `--log-dir`. The operator copied their directories with `cp -a`, recovered the copies in place, and started them without the option.
`recover` appended a frame to the original's log, and the start deleted that log. The real recovery kept 0 of 2,000 `ALL CLUSTER` rows.

**Cause.** `current/log` is an absolute link, and every program trusted it. A copy of a data directory has the same link. The links of set-aside logs had the same fault.

**Fix.** Each log and set-aside log outside a data directory [records its owner](../log-owner.md). Another directory copies the log before it writes, and deletes only its link.

**Cost.** A copy needs space and time for its own log. A log of 0.5.0 has no owner until its node has started once with its `--log-dir`. Until then a move leaves the old files, and
`recover --in-place` copies the log into the data directory.

**Tests.** `logowner_test.go` in `internal/node/datadir`, and `TestRehearsalOnCopiesLeavesTheSeparateLogsOfTheSurvivors` in `internal/node/backup`.
