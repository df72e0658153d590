# F58: a busy control log kept a replica from rejoining, and slowed a failover

**Found by** a model-written test of slow links.

**How it showed.** With 1,000 tables under a weak scope, their grants changed many times a second. Behind a link of 500 KB/s, a restarted replica copied the control log over 30 times and never rejoined,
and a paused one received one Raft snapshot after another. With that link on the witness, a failover took 7 to 9 s.

Each of these repeated a transfer because the previous one had not arrived yet.

| Cause | Fix |
|---|---|
| The disk check compared its log with the peers' latest answers, which were always ahead | A member's first answer that has recorded the new run stays the bound, unless its voters, its run or its own verification change. The earlier process cannot have acknowledged later entries |
| It asked for the whole log every 100 ms, and for answers every 10 ms | The first interval doubles, and the second returns to 50 ms, while a log is on its way |
| The controller kept 32 to 64 entries, which was less than a snapshot's transfer | A snapshot pins the entries after it, until four times its size has been applied |
| The leader repeats a command every 50 ms, and the controller logged and sent every copy, which lengthened the queue that delayed the first | The controller drops a proposal that its log already has, so one grant command is in flight at a time |
| The library repeats a probe, with all missing entries, for each heartbeat response | A probe of several entries is sent empty |

I found the last only in the deterministic test: with the other fixes the scripts passed, but a burst of responses still queued a minute of duplicate entries.

| Option | Result |
|---|---|
| Retain entries by bytes for every follower | Not built: a follower that was merely down would get more bytes than a snapshot has |
| Send a grant's changes as differences | Not built: a format change, and the repetitions were the larger part |
| Let a slow controller transfer its role | Not built: without the repetitions its queues stay short, and it would need a threshold |

A further cause was found later: see [F212](f212-relayed-copies-of-the-control-log.md).

**Cost.** A follower that lacks several entries after a probe gets them one round trip later. The controller holds up to four snapshots' worth of entries. No format changes.

**Tests.** `TestRestartedMemberRejoinsWhileTheControlLogGrows`, `TestOneSnapshotSufficesOnASlowLink` and `TestControllerLogsARepeatedProposalOnce`.
