# F962: the log is not kept for an absent member, although the disk has room

**Open.** It causes rebuilds and degraded receipts, and no loss or wrong answer.

**Found by** a model-written test of 0.5.0 on separate machines, at 90,000 writes/s.

**How it shows.** With a `log_retention` of 512 MiB, a group was cut off for 20 s. No request failed, but its nodes had to rebuild, and `strict` stayed degraded for 4.5 minutes, until the load ended. A power loss of all members fell into that time.
At this rate the default of 4 GiB lasts about 2 minutes. So a reboot can cost a rebuild, which takes hours at 2 TB.

**Cause.** `Log.Trim` keeps `log_retention`, twice that for a subscribed replica that lags, and what a rebuild has pinned. An absent member is no subscriber and has no pin. Free space can only shorten the log.

**Tried.** No fix. One would keep the log from an absent member's last confirmed position, and release it as a rebuild's pin is released, when space runs short.
It also changes for how long the log keeps deleted rows, which the manual states.

**Test.** `TestKnownBugF962LogIsNotKeptForAnAbsentMember` in the simulator. The peers report unlimited space and retain 9 s of log. An absence of 6 s costs no rebuild, and one of 13 s does.
