# F475: a node that was promoted after a rebuild did not catch up for a minute

**Found by** simulator seed 200,001,026, before any release.

**Cause.** The read replicas of its group had pinned the log that follows its checkpoint, and the voters had trimmed it. A read replica feeds no voter, but the pins kept the node from copying another checkpoint until they expired.

**Fix.** A node releases the pin of a holder that cannot feed it.

**Test.** `TestPromotionDuringARebuildDoesNotWaitForUnusablePins`.
