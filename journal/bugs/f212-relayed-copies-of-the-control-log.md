# F212: copies of the control log through other members kept a slow link full

**Found by** the script of [F58](f58-control-log-on-slow-links.md), which still failed in one of four runs, and in each run with a link of 330 KB/s.

**How it showed.** After a pause of 4 s, a replica's lag grew without end, and it installed up to five snapshots in 10 s. Before the pause its link had carried about 90 KB/s of control log and 50 KB/s of data.

**Cause.** While the direct link to a member is in doubt, the controller sends a copy of each message through a third member, for the sake of partial partitions. A link is in doubt after 250 ms without a complete message,
so a paused member or one large message suffices. The copies doubled the traffic and overtook the entries before them. The member rejected those, and the Raft library answers each rejection with every unacknowledged entry.
A trace showed 300 to 950 KB/s for that member before copies, nearly all of it sent in doubt.

| Change | Reason |
|---|---|
| Entries and snapshots are copied only while the member itself says that it does not hear the controller | Heartbeats still take both paths, and the answer to one carries that evidence |
| A member hears a peer while the bytes of an incomplete message arrive | Otherwise it would say so behind each snapshot |
| The controller acts on a rejection only when the same gap is reported again | With only the first two, `TestRestartedMemberRejoinsWhileTheControlLogGrows` failed. Its network reorders messages, and nine rejections in 130 ms queued 390 KB of repeated entries |

Sending the log on only one path at a time was not built: each change of path reorders it, and a full link would change it again and again.

**Cost.** In a partial partition, entries reach the member one relayed heartbeat later. A lost entry is repeated up to one Raft tick later. No format changes. A member of 0.3.0 lacks the second change.

**Tests.** `TestLogIsNotCopiedThroughOthersToAMemberThatHearsTheController` and `TestLargeMessageInTransitSendsNoLogThroughOthers`. The simulator reports no progress of incomplete messages, so only these cover the second change.
