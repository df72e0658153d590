# F91: a write is lost if every holder loses it, and not always reported

**Found by** a model-written test of the documented exceptions. A second, model-written reading tried to refute each argument against release 0.4.0. **Open.**

| Claim | Verdict | Test |
|---|---|---|
| A write that no disk holds is lost | Stands. A gateway keeps weak writes for the list, but only in memory, and cannot commit them again without breaking the order of the writes that followed | `TestKnownBugF91F94LostWriteOfTheLeadersOwnClientIsReadButNotListed` |
| The list lacks the writes of the lost leader's own clients | Stands. Only the client has a copy, since `ASYNC` waits for no other process. The list says that it is incomplete | The same |
| A rollback of the only holder is silent | Refuted for a write whose gateway or replica survives (F10, F11). It stands if the gateway was the holder itself: every process then has the state of a crash before the write. Only a `possible` record after every crash of such a leader would cover it | `TestKnownBugF91RollbackOfTheOnlyHolderAndGatewayLeavesNoRecord` |
| A `MAJORITY CLUSTER` write is lost on three nodes if one holder is wiped and the other returns as a recent image | Stands: no copy remains. These are two faulty disks, where three data nodes tolerate one | `TestKnownBugF91ImageAndWipeLoseAMajorityWriteWithoutARecord` |
| That loss must be silent | **Refuted, and not fixed** | The same |

The failover knows that one node has a new disk, that another has restarted, and that the two meet the log grant. `Grant.IsCoveredBy` then trusts the restarted node, because
no further report can come, and `listUnverifiedTables` omits the log grants that need several nodes. It cannot tell this from a crash beside a wipe, which loses nothing. But it could say so.

| Option | Cost |
|---|---|
| Add a `possible` loss record at such a failover | A false warning whenever a disk dies in a power loss while the third node is behind or absent. The record must also follow a later, lower fork, and a fence of the same epoch |
| Compare the last position that each surviving gateway has seen with the fork | No false warning, but it misses the holders' own clients, and gateways would have to report strong writes too |

Neither was built, for lack of time.
