# F233: a nearly dead link from the controller got no relayed control log

**Found by** a model-written test of partial partitions, on real processes. The fix of [F212](f212-relayed-copies-of-the-control-log.md) made it worse.

**How it showed.** Only the controller's links to one or two members were slow, with 200 to 1,000 bytes/s. After a failover, those members' clients waited for 38 s. If one of them was elected, every client waited for up to 40 s or more.

**Cause.** Entries were copied through a third member only while the member denied hearing the controller. Any byte counted as hearing it, while the queue grew without end.

**Fix.** Each direct Raft heartbeat carries the count of bytes sent on that link, in the context that the Raft library echoes in every release. So the controller knows the link's rate while it has a queue.
Below 8 KiB/s, after 500 ms for the round trip, heartbeats and entries are copied as in a partition, and that member is no relay. Time counts only while the member answers.

| Option | Result |
|---|---|
| Copy whenever an entry or a heartbeat is late | Not built: that also holds on a full link, which is F212 |
| Await one heartbeat, with the time for the bytes ahead of it | `TestLargeMessageInTransitSendsNoLogThroughOthers` failed: that heartbeat was lost in a partition, and the next one followed a snapshot. After a silence, the latest heartbeat is now awaited |

**Result.** In one run each, the outage was 0.2 s with one link of 200 bytes/s, and 1.1 s with two of 1,000.

**Cost.** A few bytes in each Raft heartbeat. A member with a round trip above 500 ms always gets copies. The opposite direction was [F256](f256-nearly-dead-link-to-controller.md).

**The elected leader that did not learn of it** was replaced only after 25 s for the same cause: a member suspects only a leader whose election it knows of, and the others were no majority.

**Tests.** `TestLogIsRelayedAroundANearlyDeadLinkFromTheController`. In the simulator, `TestFailoverEndsBesideDelayedLinksFromTheController` fails without the fix,
and `TestLeaderThatNeverLearnsOfItsElectionIsReplaced` shows that an informed majority needs under 1 s.
