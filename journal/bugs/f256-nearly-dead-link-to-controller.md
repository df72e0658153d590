# F256: nearly dead links to the controller delayed a failover

**Found by** a model-written test in the simulator that reversed the fault of [F233](f233-nearly-dead-link-from-controller.md), and repeated on real processes.

**How it showed.** Of five data nodes, two had 1,000 bytes/s toward the controller, and all other links were fast. After the leader was killed, no write succeeded for over 40 s.

**Cause.** A member copied its messages through a third member only after a silence. These links were never silent, so suspicions, seal reports and acknowledgements waited in their queues, and the others were no majority.

**Fix.** The controller measures a round trip, so it already copied its heartbeats to these members. A member that gets such a copy now copies its own messages too, for 250 ms.
The copy of a heartbeat's response omits the echo, which would make the direct link look fast. The controller never copies because a member does, so the two cannot sustain each other.

**Result.** In one run each, the outage was 1.6 s at 1,000 bytes/s and 0.3 s at 500.

**Cost.** While the controller copies its heartbeats to a member, that member's messages to it are sent twice. No message has a new form.

**Tests.** `TestFailoverEndsBesideDelayedLinksToTheController` and `TestFailoverEndsBesideLinksDelayedBothWays` in the simulator.
