# F564: a replica that had stopped applying for lack of memory never resumed

**Found by** [a model-written check](../checks-0.5.0-store.md) of [the memory budget](../memory-budget.md). No release had this bug. It lost no write.

**Cause.** At the level `critical`, a replica stops applying its log. Request IDs are what fills a budget, and only an applied frame expired them.
So the pause removed the one thing that could end it. The replica stayed critical after the load had ended, served no current read, and its log grew toward a full disk.
A restart loads the same IDs. The tests had set the level by hand, and so also ended it by hand.

| Option | Verdict |
|---|---|
| Resume after a timeout | Rejected: the backlog holds the same burst, so the node would be killed for memory before any ID expired |
| Rebuild the replica | Rejected: hours at 2 TB, and the checkpoint has the same IDs while the load lasts |
| Expire by the node's own clock | Rejected: [a record's age](../request-age.md) must follow the log, or a paused cluster would forget IDs |
| **Expire by the committed frames that are not applied yet** | Chosen. Only a leader looks up an ID, and it applies those frames first. So no lookup changes |

**Fix.** A paused replica passes the committed frames to `Store.PreviewFrames`, which runs the retention clock ahead of the applied position.
Under a lasting load that it is too small for, it thus follows the log with a lag below the retention.

**Tests.** `TestReplicaThatDoesNotApplyStillForgetsOldRequestIDs` in the simulator, and `TestPreviewForgetsExactlyTheRequestsThatApplyingWould` in `kvstore`.
