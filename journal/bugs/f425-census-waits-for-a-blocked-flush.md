# F425: a census waited for the flush that waited for its space

**Found by** [the model-written check of the value log](../checks-0.5.0-value-log.md), which listed it as not checked. No release had this bug.

**Cause.** A census marked the records of Pebble's current state, and then waited until that state was flushed, so that no crash could return to an earlier one.
On a full disk that flush waits for space, which only the collection would have freed.

**Fix.** The census scans the flushed state, up to the end of the value log that this state holds. A record that it lacks is in no later state either, so the wait is gone.
A drain's garbage counts toward the next census only once the drain is flushed, or a census could consume the count and miss the rows ([F398](f398-deleted-values-stay.md)).

**Test.** `TestCollectionFreesTheSpaceThatAFlushWaitsFor` in `kvstore`.
