# F625: small reads waited behind other connections' large ones

**How it showed.** In `bench interference` through a router, one user sent `RANGE`s of 3 MiB on 250 connections. Another user's pipeline of `GET`s then did not finish within 10 s, in four of four runs.

**Cause.** One row of that pipeline had about 100 KB, so the gateway queued the following reads with a large byte limit. It lowered a read's limit only when that read's turn in the large window had come, and chose the next read's
queue by its old limit. So each small read waited for a turn of all 250 connections, about 1.3 s. Those turns went by connection, whoever owned them.

**Fix.** A queue is chosen by its first read's current limit. And users take turns, and then each user's connections (`gateway/roundrobin.go`), in the pipeline window too. The run now completes,
and the other user's `PUT` of 1 MiB takes at most 30 ms.

**A wrong guess.** From the metrics I concluded that this `PUT` held its user's credit while it waited. Turns by user then made the run pass, which seemed to confirm that. But the numbers did not add up: the reads were
in the gateway's memory, so they had credit. A dump of the queues showed the cause, which turns by user had only hidden between different users.

**Tests.** `TestSmallReadsAfterALargeReplyTakeNoTurnsOfTheLargeWindow`, `TestUserWithManyConnectionsGetsOneTurnOfTheLargeWindow` and `TestUsersShareThePipelineWindowEqually` (`internal/gateway`), all model-written.
