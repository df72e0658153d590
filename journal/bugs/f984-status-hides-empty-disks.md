# F984: `status` blamed the network for nodes with empty disks

**Found by** a model-written test, as a new user.

**How it showed.** Two of three data nodes started without their mounts. `status` listed them as reachable, and said only that the leader did not answer.

**Cause.** A probe's answer did not say that the node had no control records.

**Fix.** It now does, and without a leader `status` names each such node, with the remedy for an unmounted disk.

**Test.** `TestStatusWithoutALeaderNamesEmptyDisks` in `internal/node/admin`.
