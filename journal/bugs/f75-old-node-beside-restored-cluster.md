# F75: one node of the old cluster made the restored node exit

**Found by** a model-written test of the runbooks.

**Symptom.** One old node still ran when the restored cluster started. The restored node exited, and its message blamed its own directory.

**Cause.** An empty node takes the first cluster that a peer names, and then names it to others. So one old node turned the empty ones into a majority of the old cluster, although none had joined it.

**Fix.** A node that has only heard of its cluster says so, and is not counted. Each node names the peers of another cluster in its log.
An empty node whose cluster has no running majority leaves it for one that has, and deletes the empty files that it had created.

Waiting for a majority before taking any cluster was rejected: the others' disk check needs an empty node's answer even without one.

**Cost.** One more field in the reply to a probe. The restored node still waits until the old one is replaced or declared lost.

**Tests.** `TestRestoredClusterFormsBesideANodeOfTheOldOne` in `internal/node`.
