# F259: a removed machine without a recorded address displaced the member that took its name

**Found by** a model-written test of the fix for [F250](f250-damaged-removed-machine.md), on real processes.

**How it showed.** As [F223](f223-removed-machine-takes-its-name-back.md), if the removed machine's disk is empty, or if its control file is truncated and its origin has no address. The latter holds if it last ran 0.3.0, or if the origin is damaged too.

**Cause.** It has the same files as a member whose address was changed in the configuration, and whose disk was then replaced. It records the other machine's address as its own.

**First fix.** Such a node first called the replicated address, and exited as removed if a member answered there. That took up to 1 s, caused [F263](f263-empty-member-exits-as-removed.md), and failed if the member was unreachable at that start.
Refusing every such node was rejected, because a member whose file has another address could then no longer return with an empty disk.

**Fix.** Seven bugs (F108, F162, F185, F223, F250, F259, F263) and then [F298](f298-copy-dials-the-original.md) had one source: a name with two addresses, of which a node cannot tell the current one. The manual already prescribed a new name for a new address.
So `node add` now refuses a removed name at another peer address, which the control state records from cluster version 5 on. A name that was removed earlier has no recorded address, and is refused at any.

That replaces the second address of each dial, the address in a data directory's origin, and the calls and checks that compared it. If an earlier release has reused a name, the nodes refuse the removed machine's links, because it states an address at which they do not know that member.

| Rejected option | Against |
|---|---|
| Keep the reuse, and override a configured address that equals the removed one | Each membership would carry the removed addresses, and the removed machine would still need a check of its own |
| Refuse every removed name | It needs no state, but a node that was removed by mistake could not return under its name |

**Cost.** A replacement at another address needs a new name. If an earlier release has reused one, each node's file must have the new address before the upgrade.

**Test.** `TestRemovedNameIsAddedOnlyAtItsFormerAddress` in `internal/node`, and `TestRemovedNameNeedsItsRecordedAddress` in `internal/metadata`.
