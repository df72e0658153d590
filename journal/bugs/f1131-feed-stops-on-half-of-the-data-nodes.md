# F1131: the feed stopped while half of the data nodes served

**Found by** a model-written review of the fix of [F908](f908-feed-publishes-a-lost-write.md). No release had it.

**How it showed.** The leader of two data nodes was killed, and the other took over. `CHANGES` got `REFUSED` there, even for an earlier `ALL CLUSTER` write. Release 0.5.0 returned the changes.

**Cause.** With an even number of data nodes, the feed ended at the last index that the present leader had seen on a majority. A leader that is elected with half of them has none.

**Fix.** The feed ends at the traced index, like the archive. That differs from the applied index only with two data nodes, so larger clusters no longer ask the leader. See [Where the feed and the archive end](../feed-majority.md).

**Cost.** As in 0.5.0, a `recover` from the other half lacks changes that consumers have received.

**Test.** `TestFeedContinuesOnHalfOfTheDataNodes` in `tests/feed`. It replaces `TestFeedOmitsWhatOnlyHalfOfTheDataNodesHave`, which asserted the refusal.
