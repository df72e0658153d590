# F476: `upgrade finalize` could overlook a node that was being demoted

**Found by** simulator seeds 300,002,604 and 300,002,988, before any release.

**Cause.** For about one lease of its demotion, a node is not a member. The check of every member's release omitted it, so it could return as a read replica that cannot read the cluster's formats, and stop.

**Fix.** The check includes `State.Demoted`. The simulator's operator uses the same list.

**Test.** `TestChangesOfRoleDoNotOverlap` checks the list.
