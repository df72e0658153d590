# F42: another user moved a consumer's cursor through an outdated node

**Found by** a model-written test that stalled only a replica's control connections. A dropped administrator moved a consumer, whose owner then skipped 10 of
10 changes. A reader took over the consumer of a user that the replica did not know yet.

**Cause.** The cursor's write had no credential, and the node took an unknown owner for a dropped one.

**Fix.** The requests of `CHANGES` and `consumer.drop` carry their [author](f41-revoked-administrator.md), with the right that admitted it. For a
consumer of another user, that right is chosen in a control state that is fetched from the leader after the row was read, and so knows its owner.

**Cost.** One more round trip to the leader for each `CHANGES` on another user's consumer. Before `upgrade finalize`, one more for each move of any cursor.

**Test.** `TestOutdatedNodeMovesNoConsumerForAnotherUser` in `tests/outdated`.
