# F45: memory that a reader could grow without bound

**Found** by a model-written stress test.

| Symptom | Cause | Fix |
|---|---|---|
| Through a router's link, reads with a reply limit of 1 byte grew the leader's heap by 600 MiB in 21 to 41 s | The leader remembers a deferred read's session until the gateway acknowledges the deferral, and the link never did | A router's deferrals count toward its user, in a budget of 48 MiB. The stream that exceeds the share ends, and its next batch gets a reset |
| `CHANGES` with a `CONSUMER` of 1.9 MB took a router to 1.3 GiB | Only the node checked the name, after the wait in the router | `readPage` checks both names first, for RESP and HTTP |

A limit for each stream would not do: a user may have 4,096 streams on each node. Nor would a check when the next batch arrives, since none has to.
A Go map never shrinks, so a stream is charged for its peak until it has no deferral left. For the same reason an idle router's stream drops a reply buffer of more than 128 responses.

**Cost.** An honest router has at most its window of requests deferred, and acknowledges them with its next batch. No format changes.

**Tests.** `TestUnacknowledgedDeferralsResetOnlyTheirUsersStreams`, `TestChangesRefusesLongNamesBeforeItWaits`.
