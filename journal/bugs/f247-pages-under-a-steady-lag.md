# F247: a replica with a steady lag kept serving some pages

**Found by** a model's reading of the fix of [F202](f202-busy-consumer-on-lagging-node.md), and reproduced in a test of the feed with a mock leader.

**How it showed.** A node that stayed 10 s behind served pages again after `access_timeout`. A consumer that polled every 12 s was never refused.

**Cause.** A page was refused only while the current position of the leader was overdue, and each new position had 4.5 s again. A position became overdue only if a consumer read at that time.

**Fix.** A timer marks a position as overdue. Once the node has been behind for `access_timeout`, it refuses until it has applied a position in time.
That evidence may be old, so such a page first asks the leader, and waits up to 500 ms for that position.

**Cost.** That request and wait, only on a node that has been so far behind. Two overdue positions count as one period even if no consumer read between them.

**Test.** `TestSteadyLagRefusesEveryPageUntilTheNodeHasCaughtUp`.
