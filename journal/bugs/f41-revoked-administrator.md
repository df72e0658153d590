# F41: a dropped administrator acted through a node that had missed the revocation

**Found by** model-written tests of the operator's tools. When a partition healed after 5.5 s, that user's `switchover`, `losses --resubmit` and
`consumer drop` took effect, and `backup.begin` and `archive.read` returned password hashes that were created later. After a power loss it ran
`declare-lost`.

**Causes.** Every `ADMIN` operation went on by the node's own users if no leader answered. Only commands of the control group named their author, and the
conversion of a declaration dropped even that. The node's requests to the leader had no credential, because they use internal tables or other users'
request IDs. `archive.read` checked the user's name again, but not its password.

**Fix.**

| Path | Check |
|---|---|
| Any operation | It needs the leader's control state first. The exceptions are three lists in `respserver/control_state.go` |
| A request to the leader | It takes an `api.Author` from the command's context, so no operation can omit it. The leader checks that password and right |
| A probe of a member | It has the author too. A denial in a later state ends the operation. `declare-lost` without a leader probes all members, and needs answers that intersect every majority |
| A result | The author is checked again before the reply, unless the operation has changed something |

Asking the leader just before each request was not enough: the request can wait in the gateway through another partition. It is the fallback at cluster
version 3, whose leaders take no author. Sending the author with the waiver of the disk checks would not stop the proposer's own check.

**Cost.** A request batch has an optional field from cluster version 4. `verify --cancel` and a resumed backup need a leader.

**Tests.** In `tests/outdated`: `TestCommandOfARevokedUserDoesNotOutlastAPartition`, `TestOldPasswordReadsNoLaterCatalog` and
`TestDroppedAdministratorDeclaresNoLoss`. `TestIsolatedNodeEndsEveryAccessWithinItsTimeout` runs every command and operation from one table, and
`TestTableHasEveryCommand` fails if that lacks one.
