# F16: after a restore, one fast clock set the log's time

**Found by** a model-written test of backups.

**Symptom.** The clock of the node that received a restore was ahead, and all others were right. The log's time jumped ahead, so a later `--to-time` omitted acknowledged writes.
With two data nodes, a row with 895 s left was deleted.

**Cause.** That node starts as the only voter. The cluster time took "one voter" for "one member", which has no clock but its own. `recover` also dated its merged writes by the clock of its machine.

**Fix.** A leader trusts its own clock only if the cluster has no other member, apart from one that `node add` is adding. Until a second clock answers, frames keep the time of the restored log,
and no row expires. `recover` dates merged writes by the log.

Counting every member was rejected: `node add` on a cluster of one would stop its writes with a `TTL` until the new node runs.

**Cost.** In a restored cluster, a write with a `TTL` waits until a second member has joined. That matters only with one or two data nodes, where the first one can serve alone.

**Tests.** `TestOnlyASoleMemberTrustsItsOwnClock` in `internal/control`, and `TestRecoveryKeepsTheTimeOfTheLog` in `internal/node/backup`.
