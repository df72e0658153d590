# F962: the log was not kept for an absent member, although the disk had room

**Fixed.** It caused rebuilds and degraded receipts, and no loss or wrong answer.

**Found by** a model-written test of 0.5.0 on separate machines, at 90,000 writes/s.

**How it showed.** With a `log_retention` of 512 MiB, a group was cut off for 20 s. No request failed, but its nodes had to rebuild, and `strict` stayed degraded for 4.5 minutes, until the load ended. A power loss of all members fell into that time.
At this rate the default of 4 GiB lasted about 2 minutes. So a reboot could cost a rebuild, which takes hours at 2 TB.

**Cause.** `Log.Trim` kept `log_retention`, twice that for a subscribed replica that lags, and what a rebuild had pinned. An absent member is no subscriber and has no pin. Free space could only shorten the log.

**Fix.** The leader reports where each member's log ends, and every node keeps what follows, up to `max_log_retention` and its share of the free space. [The design](../log-for-absent-members.md) has the options and the measurements.
It needs cluster version 6.

**Cost.** While a member is absent, the other disks hold its backlog, and deleted rows stay in that log. A `log_retention` that is set alone is still the limit, so the run above would now also need `max_log_retention`.

**Tests.** `cases_absence_test.go` in the simulator, which replaces the expected failure. `TestStoppedNodeCatchesUpFromTheLogWithinMaxLogRetention` and `TestTrimOfALongLogBoundsTheBacklogOfDeletions` use the real log.
Three of thirteen random seeds have spare space.
