# F246: the manual did not say that a one-member cluster needs a node that is still joining

**Found by** a model-written test of membership changes, on real processes.

**How it showed.** A node was added to a cluster of one member, and killed while it copied a checkpoint. `status` called it `joining`, yet the cluster had no majority, and `node remove` was refused.
The manual said that rules count a node once it has caught up, and that a node can be removed "running or not". Neither `declare-lost` nor an empty restart ends the wait.

**Cause.** A member votes as soon as it has the control log, long before it has the data. A majority of two is both.

**Fix.** The manual now says so, with the ways out: restart the node, or `recover` from the first. In the test, `recover` kept all 150 rows. `status` already names the awaited node.
The protocol is unchanged: a later promotion would shorten this interval, but two members need each other until a third has joined.

**Tests.** Only the manual changed, so they check its procedures: `TestClusterOfOneServesAgainAfterARestartOfItsJoiningMember` in the simulator,
and `TestClusterOfTwoIsRecoveredFromItsFirstMember` in `internal/node`, whose second member has finished joining.
