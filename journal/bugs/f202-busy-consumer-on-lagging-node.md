# F202: a replica that fell ever further behind never refused a busy consumer

**Found by** a model-written test of reads. A consumer on a replica with a link of 400 KB/s got pages for 70 s, and was over 40 s behind.

**Cause.** Only empty pages checked the lag (F102), and `access_timeout` never ended, because the leader still confirmed the control state.

**Fix.** Pages with changes also compare the node with the leader, and are refused once it has been 4.5 s behind for `access_timeout`. The period runs across successive positions of the leader,
so a steady lag counts too. The leader is asked in the background: waiting for it would delay each page of a node that is cut off.

**Cost.** Up to two more requests a second from a node with consumers. While a node stays that far behind, its consumers need another node, also for older changes.

**Test.** `TestPagesWithChangesAreRefusedAfterTheNodeWasBehindForAccessTimeout` in `internal/frontend/feed`.
