# F1001: `declare-lost` stopped a cluster that needed the node's vote

**Found by** a model-written check of clients' histories, on real processes.

**How it showed.** With two data nodes and a witness, only the replication between the data nodes was cut, and a fence awaited a1. The witness had lost its disk, so the cluster ran on a1's vote. After `declare-lost a1` it needed `recover`.

**Cause.** The declaration checked that the other nodes cover the log, but not that they have a majority. a1's next incarnation needs one to join.

**Fix.** The command probes the members, and refuses to give up a node that still votes unless the others that vote are a majority. A node that is really gone has no vote to lose.

**Test.** `TestDeclarationKeepsAVoteThatTheMajorityNeeds` in `internal/node/admin`.
