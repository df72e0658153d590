# F162: F108 recurred after a restart with an outdated file

**Found by** a model-written test of the operator's commands.

**How it showed.** A node was removed, and the others restarted before its entry was deleted from their files. Added again at another address, it stayed `unreachable, joining`.

**Cause.** The fix of [F108](f108-name-at-another-address.md) replaced a configured address only for a name that the same process had seen as a member.

**Fix.** A name that the node's disk lists as removed counts as seen.

**Cost.** If such a name is added and then moves while this node is down, the node dials the address of the addition until its next start.

**Test.** `TestRemovedNameIsAddedAtAnotherAddress/restarted`.

[F185](f185-readded-name-after-wipe.md) has replaced this fix.
