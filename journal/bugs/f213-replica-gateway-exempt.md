# F213: a failover exempted the gateway of every restarted node

**Found by** a model-written test of the fixes for disk images, on real processes.

**How it showed.** One of two data nodes held the only current log. A client of the other got an `ALL ORIGIN_GROUP` receipt. Both crashed, and the leader returned as a recent image. The write was gone, and `LOSSES` stayed empty.

**Cause.** A failover without a fence adds its own loss check (`addFailoverChecks`). That awaited no gateway of any restarted node. The fix for [F175](f175-wiped-leader-and-image.md) had narrowed the exemption only for the check that a lift adds.

**Fix.** Both exempt only the gateway of the epoch's restarted leader, if it accounts for its log.

**Cost.** A `possible` record 10 minutes after the leader has crashed with the only current log, if another node has restarted too whose gateway had just acknowledged writes. A crash of the leader alone and clean stops leave none.

**Test.** `TestFailoverExemptsOnlyTheGatewayOfTheRestartedLeader`.
