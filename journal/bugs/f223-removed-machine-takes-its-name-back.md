# F223: a removed machine displaced the member that took its name

**Found by** a model-written test of the fix for [F185](f185-readded-name-after-wipe.md), on real processes.

**How it showed.** A dead node was removed, and its name was added on another machine. The old machine booted, did not exit, and joined under that name at the new node's next restart.
If the new node had led, its `ASYNC` writes stayed behind a fence although its disk was intact, and `declare-lost` lost them.

**Cause.** The removed node saw its name with a later incarnation, took that for a failed disk check, and rejoined. Since F185, nodes with an outdated file dial its address first.

**Fix.** A member's replicated address never changes, and the data directory's origin now records it. A node exits as removed once a later membership gives its name an address that is neither that one nor its file's.
The first fix asked the peers before a repair instead, which left [F250](f250-damaged-removed-machine.md).

| Rejected option | Against |
|---|---|
| Dial the replicated address first | The removed machine would still get the links while the member is down |
| Refuse every join from an address other than the replicated one | A member whose address was changed in the files could no longer repair its disk |

[F259](f259-removed-machine-without-an-address.md) covers a removed machine with an empty disk. One whose name was added again at the same address still joins if that address reaches it. The manual says to disable its service before deleting its data.

**Cost.** One write of the origin at the first start of this release. 0.3.0 ignores the field.

**Test.** `TestRemovedMachineDoesNotReplaceTheMemberThatTookItsName` in `internal/node`.

[F259](f259-removed-machine-without-an-address.md) has since forbidden the reuse of a name at another address, which has replaced this fix and its tests.
