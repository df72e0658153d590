# F118: two damaged last records lost a write without a loss record

**Found by** a model-written test of the fix for [F6](f6-simultaneous-images.md).

**How it showed.** Both holders of an `ANY 2` write crashed, and that record was damaged on each. The fence lifted, the row was absent, and `LOSSES` was empty.

**Cause.** F6 raised the number of tolerated rollbacks in the coverage, but the test for torn appends still added one node at a time.

**Fix.** A grant that up to that many torn nodes can meet is fenced, and its lift leaves a "may be lost" record, unless every gateway has reported no later receipt.
The grant is not abandoned, as it is for one torn node: any power loss can tear several appends, and would then commit writes that met no step. If the damaged records held only a decision, the logs
that have the write still meet its rule, and they replace the decision.

**A power loss that tears more logs.** The first fix distrusted only one torn node if more were torn than may roll back, because a test demanded that a power loss which tears every log leaves no record. So more damage gave fewer warnings. Take an `ANY 2` grant, and a power loss that also ends the gateway:

1. Both holders were appending a write that nobody had acknowledged.
2. Both had synced it, it was acknowledged, and the record was then damaged on each.

The disks are the same, so either the first gets a record or the second gets none. A `possible` record in the first is true and names no acknowledged write; silence in the second breaks P5. Any three of the torn nodes are now distrusted, however many there are.
The lift also gives the gateways a second to report, which rules the loss out if they have survived. It used to record one at once.

**Cost.** A power loss that tears the appends of nodes which meet an open weak rule leaves a record to acknowledge, unless the gateways survive. Majority writes alone leave one only if a majority of the logs is torn ([F253](f253-damaged-records-of-a-majority.md)). It needs cluster version 4.

**Tests.** `TestDamagedLastRecordsOfAllHolders`, `TestPowerLossThatTearsManyLogs…` and `TestSurvivingGatewayRulesOutALossAfterManyTornAppends`. The second replaces the test that forbade the record, and runs both executions.
