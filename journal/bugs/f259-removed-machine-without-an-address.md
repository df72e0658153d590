# F259: a removed machine without a recorded address displaces the member that took its name

**Partly fixed.**

**Found by** a model-written test of the fix for [F250](f250-damaged-removed-machine.md), on real processes.

**How it showed.** As [F223](f223-removed-machine-takes-its-name-back.md), if the removed machine's disk is empty, or if its control file is truncated and its origin has no address. The latter holds if it last ran 0.3.0, or if the origin is damaged too.

**Cause.** It has the same files as a member whose address was changed in the configuration, and whose disk was then replaced. It records the other machine's address as its own.

**Fix.** Such a node first calls the replicated address. If a member that has passed its disk check answers there, the node records its own address, and exits as removed at this and every later start.

**Cost.** Up to 1 s at a start without control records, if the configured address is not the replicated one.

**Test.** `TestEmptyRemovedMachineRemembersThatItsNameIsInUse` in `internal/node`.

**Still open.** The member may be unreachable at that first start. Refusing every such node would end the bug, but a member whose file has another address could then no longer return with an empty disk, as it can in 0.3.0.
The expected failure is `TestKnownBugF259…` in `internal/node`.
