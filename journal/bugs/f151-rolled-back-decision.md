# F151: a rollback of a commit decision aborted an acknowledged write

**Found by** a model-written test of clients' histories, on real processes.

**How it showed.** An `ALL ORIGIN_GROUP` write had a receipt. Its three nodes returned as one snapshot that had the write on two of them, but not its decision. `OUTCOME` said `aborted` and `LOSSES` was empty, although the router had survived.

**Cause.** Every eligible node had reported, so there was no fence, and the successor aborted the undecided write. The [loss check](f11-silent-rollback.md) looks only above the fork. Only a node that met a rule alone was known to lose a decision.

| Option | Result |
|---|---|
| Compare the gateways' reports with the aborted indexes | Not built: it reports a loss that is avoidable, and a gateway releases a write once its own index is safe |
| **Fence every table grant that restarted nodes meet, and let them store the write again** | Chosen. The write is suspended. Once those nodes have caught up it meets its rule, acknowledged or not, and commits |

That needs no gateway, so it also covers one that has ended or has released the write, and an intent behind an existing fence. The write commits, so no record has to span it.
An orphan whose copies meet such a rule is merged without its decision too. The failover's own loss check is now needed only for a log grant.

**Cost.** After a power loss, or the crash of all nodes of an open weak rule, its tables are fenced until those nodes have reported: up to a second more if a gateway has ended. A write that was undecided then commits instead of aborting. It needs cluster version 4.

**Test.** `TestWriteSurvivesImagesThatLackItsDecision`. On real processes the write was lost in 3 of 3 runs before, and kept in the one run after.
